#!/usr/bin/env python3
"""As in E2B, a sandbox that is shown as paused is kept until somebody kills it.

The only host loses power and starts again, and a timeout that kills passes before the old lease has been ended. Nobody
has paused the sandbox, but it is shown as paused until it is taken over and destroyed. CONTROL=1 spares the host.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *

with Fleet(linux=True) as fleet:
    fleet.start(1)
    made = fleet.insist("POST", "/sandboxes", {"templateID": "base", "timeout": 600, "autoPause": False})
    given(made.status == 201, "no sandbox")
    path, states = f"/sandboxes/{made.json['sandboxID']}", []
    given(fleet.insist("POST", f"{path}/timeout", {"timeout": 3}).status == 204, "no timeout")
    if not os.environ.get("CONTROL"):
        fleet.kill(0, power_cut=True), fleet.start_host(0)

    def is_gone():
        reply = fleet.call("GET", path)
        states.append(reply.json["state"] if reply.status == 200 else reply.status)
        return reply.status == 404

    until(lambda: is_gone() or "paused" in states, 20, every=0.5)
    verdict("paused" not in states, f"a sandbox that its timeout destroys was shown as {list(dict.fromkeys(states))}")
