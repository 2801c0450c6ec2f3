#!/usr/bin/env python3
"""`idle-sleep`: a machine sleeps by itself after its idle timeout.

A machine with an idle timeout of ten minutes has slept at its timeout. A job wakes it, and its host gets SIGTERM. The next
host puts it to sleep as soon as the job has ended. CONTROL=1 spares the host.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *

with Fleet(linux=True) as fleet:
    fleet.start(2)
    post = lambda path, body=None: given(fleet.insist("POST", path, body).status in (200, 201, 204), f"{path} failed")
    state = lambda: fleet.insist("GET", "/v1/machines/m").json["state"]
    post("/v1/machines", {"name": "m", "image": "base", "idle_timeout_ms": 600_000})
    post("/v1/machines/m/wake")
    post("/sandboxes/m/timeout", {"timeout": 1})
    given(until(lambda: state() != "running", 20), "it did not sleep at its timeout")
    given(fleet.cli("exec", "m", "-d", "--keep-awake", "--", "sleep", "8").returncode == 0, "no job")
    began = now()
    if not os.environ.get("CONTROL"):
        fleet.terminate(fleet.owner("m"))
    given(until(lambda: state() == "running", 20), "the next host did not wake it")
    has_slept = until(lambda: state() in ("asleep", "paused"), 25)
    verdict(not has_slept, f"{now() - began:.0f} s after its last request, with an idle timeout of 600 s, it was {state()}")
