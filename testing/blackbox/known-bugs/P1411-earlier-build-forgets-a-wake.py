#!/usr/bin/env python3
"""`warm-wake`: a Linux machine that has to stay awake, and that a request woke, runs on after its host's crash.

The owner is killed before the wake's mark reaches the bucket. The other host has 4f9b157d, and leaves the machine asleep.

Cause: the wake is only in `LeaseRecord::wakes`, which 4f9b157d ignores. With CONTROL=1 both hosts have the new build.
"""

import os
import threading
import time

import rig
from rig import Fleet, Proxy, given, until, verdict

with Fleet(linux=True) as fleet:
    new, proxy, is_dead = rig.ROOST, Proxy(), threading.Event()
    given(fleet.start_host(0, endpoint=proxy.endpoint), "no host")
    settings = {"name": "worker", "image": "base", "idle_timeout_ms": 0}
    given(fleet.insist("POST", "/v1/machines", settings).status == 201, "no machine")
    given(until(lambda: fleet.sh("worker", "true").returncode == 0, 90), "no boot")
    given(fleet.insist("POST", "/v1/machines/worker/suspend").status == 200, "no suspend")
    if not os.environ.get("CONTROL"):
        rig.ROOST = os.path.realpath("target/old-builds/format-6/roost")
    given(fleet.start_host(1), "no second host")
    rig.ROOST = new
    time.sleep(5)

    def hold_entries(method, path, body, send):
        if method == "PUT" and "/worker/" in path:
            is_dead.wait(120)
            return None
        return send()

    def state():
        return fleet.insist("GET", "/v1/machines/worker").json["state"]

    proxy.rule = hold_entries
    given(fleet.owner("worker") == 0 and fleet.sh("worker", "true", via=0).returncode == 0, "no wake")
    fleet.kill(0)
    is_dead.set()
    time.sleep(3)
    until(lambda: state() == "running", 60, 1)
    verdict(state() == "running", f"after the crash the machine is {state()}")
