#!/usr/bin/env python3
"""A service that is removed gets SIGTERM before it is killed. This is what P54's fix leaves.

The service starts a daemon, which has a session of its own, and its first process runs on, as in `nginx && tail -f log`. The daemon gets only
SIGKILL. With CONTROL=1 the first process exits.
"""
from rig import *

DAEMON = "trap 'echo asked >state; exit' TERM; echo ready >state; while :; do sleep 0.2; done"

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "no machine")
    given(until(lambda: fleet.sh("m", "cat >daemon", input=DAEMON).returncode == 0, 120), "it did not boot")
    service = "setsid sh daemon & " + ("true" if os.environ.get("CONTROL") else "sleep 999")
    given(fleet.cli("service", "set", "m", service).returncode == 0, "no service")
    state = lambda: fleet.sh("m", "cat state").stdout.strip()
    given(until(lambda: state() == "ready", 60), "the daemon did not start")
    time.sleep(2)
    given(fleet.cli("service", "rm", "m").returncode == 0, "the service was not removed")
    was_asked = until(lambda: state() == "asked", 15, every=1)
    verdict(was_asked, f"the daemon {'got' if was_asked else 'did not get'} SIGTERM")
