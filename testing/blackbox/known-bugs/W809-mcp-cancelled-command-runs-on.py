#!/usr/bin/env python3
""""`run` kills its command ... when the client cancels it". At a host's /mcp it does not.

MCP's official client calls `run` with `sleep 20; rm precious`, and cancels the call as soon as the command has begun.
The command runs on, and removes the file. That is so in the client's present and in its legacy mode.

Cause: a present client cancels by closing its connection. No head has been sent by then, and `see_through` in
crates/server/host/src/dispatch/mod.rs runs every call to its end though its client hangs up, so rmcp's guard is never
dropped. A legacy client posts `notifications/cancelled`. `respond` in crates/server/mcp/src/lib.rs makes a new service
with no session for each POST, so that gets 202 from a service that knows of no call.

CONTROL=1 makes the same calls through `roost mcp`.
"""

import os
import sys

try:
    import httpx2
    import mcp
except ImportError:
    os.execv(".tools/venv/bin/python", [".tools/venv/bin/python", "-B", *sys.argv])
import asyncio

from mcp.client.stdio import stdio_client
from mcp.client.streamable_http import streamable_http_client
from rig import PORT, ROOST, TOKEN, Fleet, given, verdict

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "create")
    url, delay = f"http://{fleet.ip(0)}:{PORT}", 20

    def transport():
        if os.environ.get("CONTROL"):
            return stdio_client(
                mcp.StdioServerParameters(command=ROOST, args=["mcp"], env={"ROOST_URL": url, "ROOST_TOKEN": TOKEN})
            )
        http = httpx2.AsyncClient(headers={"Authorization": f"Bearer {TOKEN}"}, timeout=None)
        return streamable_http_client(url + "/mcp", http_client=http)

    async def runs_on(**options):
        def sh(script):
            return asyncio.to_thread(fleet.sh, "m", script)

        given((await sh("rm -f began; touch precious")).returncode == 0, "write")
        async with mcp.Client(transport(), **options) as client:
            call = asyncio.create_task(
                client.call_tool("run", {"machine": "m", "command": f"touch began; sleep {delay}; rm precious"})
            )
            await sh("until [ -e began ]; do sleep 0.1; done")
            given(call.cancel(), "the call had ended")
            await asyncio.sleep(delay + 2)
            return (await sh("ls")).stdout.split() == ["began"]

    ran = {"present": asyncio.run(runs_on()), "legacy": asyncio.run(runs_on(mode="legacy"))}
    verdict(
        not any(ran.values()), f"whether the cancelled command went on to remove the file, by the client's mode: {ran}"
    )
