"""`bucket-outage`: a long outage only pauses the fleet, so a reader that never leaves gets all of a command's output."""

import time

from rig import Fleet, verdict
from setups import TRIGGER, count_output, in_background, linux_machine, sdk_machine

PIECES, PIECE = 30, 400_000


def outage():
    time.sleep(3)
    with fleet.frozen("bucket"):
        time.sleep(65 if TRIGGER else 10)


with Fleet(linux=True) as fleet:
    linux_machine(fleet, 2)
    process = sdk_machine(fleet, fleet.hosts).start(f"for _ in {{1..{PIECES}}}; do sleep 0.6; head -c {PIECE} /dev/zero; done")
    in_background(outage)
    size, end = count_output(process)
    verdict(size == PIECES * PIECE, f"{size} of {PIECES * PIECE} bytes came, and then {end}")
