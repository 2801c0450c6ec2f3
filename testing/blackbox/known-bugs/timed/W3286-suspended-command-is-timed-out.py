"""`x-exec-timeout`, `x-exec-suspend`: a sleep does not count towards a command's timeout, even if its reader pauses."""

import time

from rig import Fleet, given, now, verdict
from setups import MACHINE, TRIGGER, Events, linux_machine, step

TIMEOUT_S = 30

with Fleet(linux=True) as fleet:
    linux_machine(fleet, 1)
    began = now()
    stream = Events(fleet, "POST", f"{MACHINE}/exec", {"argv": ["yes"], "timeout_s": TIMEOUT_S})
    time.sleep(12)
    step(fleet, "POST", f"{MACHINE}/suspend")
    awake_s = now() - began
    given(awake_s < TIMEOUT_S - 5, "the suspend was late")
    time.sleep(TIMEOUT_S if TRIGGER else 0)
    *_, last = stream
    verdict(not last.get("timed_out"), f"after {awake_s:.0f} s of its {TIMEOUT_S}, the command ended with {last}")
