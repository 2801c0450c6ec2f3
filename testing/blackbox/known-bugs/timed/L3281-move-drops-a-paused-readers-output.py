"""`exec-follows`: a command waits for a reader that pauses for over 30 s, also if its machine moves meanwhile."""

import time

from rig import Fleet, verdict
from setups import MACHINE, TRIGGER, Events, linux_machine, step

SIZE = 20_000_000

with Fleet(linux=True) as fleet:
    linux_machine(fleet, 2)
    stream = Events(fleet, "POST", f"{MACHINE}/exec", {"script": f"yes | head -c {SIZE}", "timeout_s": 0})
    time.sleep(15)
    if TRIGGER:
        step(fleet, "POST", f"{MACHINE}/move")
    time.sleep(50)
    events = list(stream)
    size = sum(len(it["data"]) for it in events if it["type"] == "stdout")
    verdict(size == SIZE, f"{size} of {SIZE} bytes came, and then {events[-1]}")
