"""`x-mcp`: a cancel that gets 202 kills its command, though the host that serves the call is paused for 25 s."""

import http.client
import json
import os
import time

from rig import PORT, TOKEN, Fleet, given, until, verdict

HEADERS = {"Mcp-Session-Id": "one", "Accept": "application/json, text/event-stream", "Mcp-Protocol-Version": "2025-06-18"}
with Fleet(linux=True) as fleet:
    fleet.start(3)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base", "idle_timeout_ms": 0}).status == 201, "no machine")
    given(until(lambda: fleet.sh("m", "true").returncode == 0, 120), "no command")
    owner = fleet.owner("m")
    door, third = (owner + 1) % 3, (owner + 2) % 3

    def is_running():
        return any(it["running"] for it in fleet.insist("GET", "/v1/machines/m/processes", via=owner).json["processes"])

    run = {"name": "run", "arguments": {"machine": "m", "command": "sleep 3000", "timeout_s": 3600}}
    client = http.client.HTTPConnection(fleet.ip(door), PORT)
    client.request("POST", "/mcp", json.dumps({"jsonrpc": "2.0", "id": 7, "method": "tools/call", "params": run}),
                   {**HEADERS, "Authorization": f"Bearer {TOKEN}", "Content-Type": "application/json"})
    given(until(is_running, 30), "the command did not start")
    with fleet.frozen(door):
        cancel = {"jsonrpc": "2.0", "method": "notifications/cancelled", "params": {"requestId": 7}}
        reply = fleet.call("POST", "/mcp", cancel, via=third, headers=HEADERS)
        time.sleep(max(0, (3 if os.environ.get("CONTROL") else 25) - reply.seconds))
    is_killed = until(lambda: not is_running(), 30, 1)
    verdict(is_killed or reply.status != 202, f"the cancel got {reply}, and the command is {'gone' if is_killed else 'still running 30 s after the pause'}")
