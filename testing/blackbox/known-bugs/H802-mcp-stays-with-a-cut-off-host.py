#!/usr/bin/env python3
"""`failover`: `roost mcp` is given every host's URL, and one host is cut off. Every tool then fails for as long as the cut lasts,
though the machine runs on a healthy host that is in the list, and `roost exec` with the same ROOST_URL reaches it.

Cause: `Hosts::send` in crates/server/cli/src/client/mcp.rs leaves a host only if no connection can be made. `Client::send` in
crates/server/mcp/src/client.rs repeats a 503 at that same host, where `Api::final_answer` goes on to the next. `Agent::send` in
crates/server/cli/src/client/guest/mod.rs has the same mistake, for a `cp` that is under way.

CONTROL=1 puts the host that is cut off last in the list.
"""

import json
import os
import subprocess
import time

from rig import PORT, ROOST, SECRETS, Fleet, given, now, verdict

with Fleet(linux=True, host_flags=("--cache-mib", "300")) as fleet:
    fleet.start(3)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "create")
    given(fleet.sh("m", "true").returncode == 0, "no command")
    lost = (fleet.owner("m") + 1) % 3
    others = [host for host in range(3) if host != lost]
    order = [*others, lost] if os.environ.get("CONTROL") else [lost, *others]
    env = {**os.environ, **SECRETS, "ROOST_URL": ",".join(f"http://{fleet.ip(host)}:{PORT}" for host in order)}
    server = subprocess.Popen([ROOST, "mcp"], env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def ask(**message):
        print(json.dumps({"jsonrpc": "2.0", **message}), file=server.stdin, flush=True)
        return "id" in message and json.loads(server.stdout.readline())["result"]

    def run(id):
        return ask(
            id=id, method="tools/call", params={"name": "run", "arguments": {"machine": "m", "command": "echo hi"}}
        )

    ask(
        id=0,
        method="initialize",
        params={"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "x", "version": "1"}},
    )
    ask(method="notifications/initialized")
    given(not run(1)["isError"], "no run")
    with fleet.cut([lost], [*others, "bucket"]):
        time.sleep(10)
        done = subprocess.run(
            [ROOST, "exec", "m", "--", "echo", "hi"], env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True
        )
        given(done.stdout == "hi\n", f"exec: {done.stderr}")
        began, result = now(), run(2)
    verdict(
        not result["isError"],
        f"`roost exec` worked, and then MCP's `run` gave, after {now() - began:.0f} s: {result['content'][0]['text']}",
    )
