"""`exec-follows`: a slow reader gets all of a command's output, though the host that has both it and the machine exits."""

import time

from rig import Fleet, verdict
from setups import TRIGGER, count_output, in_background, linux_machine, sdk_machine

SIZE = 8_000_000

with Fleet(linux=True) as fleet:
    linux_machine(fleet, 2)
    owner = fleet.owner("m")
    leaver = owner if TRIGGER else 1 - owner
    process = sdk_machine(fleet, [leaver, 1 - leaver]).start(f"sleep 4; head -c {SIZE} /dev/zero")
    host = fleet.processes[leaver]
    in_background(lambda: time.sleep(10) or host.terminate())
    size, end = count_output(process, lambda size: time.sleep(size / 25_000 if host.poll() is None else 0))
    verdict(size == SIZE, f"{size} of {SIZE} bytes came, and then {end}")
