"""`x-exec-key-repeat`: a repeat says that a command was killed at its timeout, also if its machine moved before that."""

import time

from rig import Fleet, given, verdict
from setups import MACHINE, TRIGGER, in_background, linux_machine, step


def execute():
    body = {"argv": ["sleep", "9999"], "timeout_s": 20}
    return fleet.call("POST", f"{MACHINE}/exec", body, headers={"Idempotency-Key": "once"}, timeout=90).json


with Fleet(linux=True) as fleet:
    linux_machine(fleet, 2)
    first = in_background(execute)
    time.sleep(3)
    if TRIGGER:
        step(fleet, "POST", f"{MACHINE}/move")
    given(first.result().get("timed_out"), f"the command ended with {first.result()}")
    repeat = execute()
    verdict(repeat["timed_out"], f"the command timed out, and its repeat got {repeat}")
