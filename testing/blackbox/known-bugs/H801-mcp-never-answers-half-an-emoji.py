#!/usr/bin/env python3
r"""`roost mcp` never answers a call whose text has half a surrogate pair (`\ud83d`), as JavaScript writes for a string that was cut inside an
emoji. It sends no error, so the client waits until its own timeout, if it has one.

Cause (not traced): serde_json refuses that escape, and the transport of `serve_stdio` in crates/server/mcp/src/lib.rs skips a line that it cannot parse.

CONTROL=1 sends the whole emoji.
"""

import json
import os
import select
import subprocess

from rig import PORT, ROOST, SECRETS, Fleet, given, verdict

with Fleet() as fleet:
    fleet.start(1)
    server = subprocess.Popen(
        [ROOST, "mcp"],
        env={**os.environ, **SECRETS, "ROOST_URL": f"http://{fleet.ip(0)}:{PORT}"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )

    def say(**message):
        return print(json.dumps({"jsonrpc": "2.0", **message}), file=server.stdin, flush=True)

    say(
        id=0,
        method="initialize",
        params={"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "x", "version": "1"}},
    )
    given(server.stdout.readline(), "no greeting")
    say(method="notifications/initialized")
    label = "mood=" + ("\U0001f600" if os.environ.get("CONTROL") else "\ud83d")
    say(id=1, method="tools/call", params={"name": "list_machines", "arguments": {"label": label}})
    answer = select.select([server.stdout], [], [], 15)[0] and server.stdout.readline()
    verdict(answer, f"in 15 s the call got {answer or 'no answer'}")
