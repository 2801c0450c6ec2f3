#!/usr/bin/env python3
"""`e2b-crash`: the SDKs do not take a host's crash for the end of a sandbox.

A machine with no timeout is woken through its owner, which crashes before it has told any other host. A cut stands in for
that moment. `/health` then gets the 502 that the SDKs word as "killed".
"""
from rig import *

with Fleet(linux=True) as fleet:
    fleet.start(2)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "no machine")
    owner = fleet.owner("m")
    given(fleet.insist("POST", "/v1/machines/m/suspend", via=owner).status == 200, "it does not sleep")
    time.sleep(3)
    with fleet.cut([0], [1]):
        given(fleet.sh("m", "true", via=owner).returncode == 0, "it runs no command")
        fleet.kill(owner)
    time.sleep(6)
    health = fleet.call("GET", "/health", via=1 - owner,
                        headers={"E2b-Sandbox-Id": "m", "E2b-Sandbox-Port": "49983", "X-Access-Token": TOKEN})
    given(health.status in (204, 502), f"is_running got {health}")
    verdict(health.status == 204, f"after its host crashed, is_running got {health}")
