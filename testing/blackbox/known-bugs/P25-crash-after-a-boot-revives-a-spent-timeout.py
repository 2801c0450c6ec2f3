#!/usr/bin/env python3
"""A running machine that has no idle timeout is kept running by its next host, after a crash too.

Such a machine has slept at its timeout. It is booted again, and its host crashes just after it has answered the wake. The
next host wakes it and puts it to sleep at once. CONTROL=1 gives it no timeout.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *

with Fleet(linux=True) as fleet:
    fleet.start(2)
    post = lambda path, body=None: given(fleet.insist("POST", path, body).status in (200, 201, 204), f"{path} failed")
    state = lambda: fleet.insist("GET", "/v1/machines/m").json["state"]
    post("/v1/machines", {"name": "m", "image": "base", "idle_timeout_ms": 0})
    post("/v1/machines/m/wake")
    if not os.environ.get("CONTROL"):
        post("/sandboxes/m/timeout", {"timeout": 1})
        given(until(lambda: state() != "running", 20), "it did not sleep at its timeout")
    owner = fleet.owner("m")
    post("/v1/machines/m/reboot")
    post("/v1/machines/m/wake")
    fleet.kill(owner)
    given(until(lambda: state() == "running", 60), "the next host did not wake it")
    has_slept = until(lambda: state() in ("asleep", "paused"), 15)
    verdict(not has_slept, f"after the next host had woken it, it was {state()}")
