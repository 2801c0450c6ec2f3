"""`exec-follows`: an `exec` follows a move, whoever else looks at its output. It is a race, so there are several moves."""

import time

from rig import Fleet, given, until, verdict
from setups import MACHINE, TRIGGER, in_background, linux_machine, step

COMMAND = {"argv": ["head", "-c", "100M", "/dev/zero"], "timeout_s": 0}


def running():
    return [it["pid"] for it in step(fleet, "GET", f"{MACHINE}/processes").json["processes"] if it["running"]]


def poll(pid, call):
    while TRIGGER and not call.done():
        fleet.call("GET", f"{MACHINE}/processes/{pid}/output?offset=0")
        time.sleep(0.1)


with Fleet(linux=True) as fleet:
    linux_machine(fleet, 2)
    for move in range(1, 7):
        call = in_background(fleet.call, "POST", f"{MACHINE}/exec", COMMAND, timeout=240)
        given(pids := until(running, 30), "the command did not begin")
        in_background(poll, pids[0], call)
        step(fleet, "POST", f"{MACHINE}/move")
        if call.result().status != 200:
            given(b"not kept" in call.result().body, f"the exec failed for another reason: {call.result()}")
            verdict(False, f"in move {move} the exec got {call.result()}")
    verdict(True, "the exec followed every move")
