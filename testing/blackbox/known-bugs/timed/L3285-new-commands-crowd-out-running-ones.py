"""`exec-follows`, `overload`: commands that have begun follow a move, though their machine is asked for far too many more."""

import threading
import time

from rig import Fleet, given, until, verdict
from setups import MACHINE, TRIGGER, in_background, linux_machine, step

WAITERS, CALLERS = 30, 450
quiet, replies = threading.Event(), []


def execute(body):
    replies.append(reply := fleet.call("POST", f"{MACHINE}/exec", body, via=entrance, timeout=300))
    return reply


def keep_calling():
    while not quiet.is_set():
        if execute({"script": ":"}).status != 200:
            time.sleep(1)


def running():
    return sum(it["running"] for it in step(fleet, "GET", f"{MACHINE}/processes").json["processes"])


with Fleet(linux=True) as fleet:
    linux_machine(fleet, 2)
    owner = fleet.owner("m")
    entrance = 1 - owner
    for _ in range(WAITERS):
        in_background(execute, {"argv": ["sleep", "9999"], "timeout_s": 0})
        time.sleep(0.3)
    given(until(lambda: running() == WAITERS, 60, 1), "the commands did not begin")
    for _ in range(CALLERS):
        in_background(keep_calling)
    time.sleep(10)
    if TRIGGER:
        step(fleet, "POST", f"/v1/hosts/h{owner}/drain")
    lost = until(lambda: [it for it in replies if it.status == 502 and b"began" in it.body], 120, 1)
    quiet.set()
    given(step(fleet, "GET", MACHINE).json["unbroken_since_epoch"] == 1, "the machine went back")
    verdict(not lost, f"{len(lost)} commands that had begun lost their results: {[it.body for it in lost[:1]]}")
