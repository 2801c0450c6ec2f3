#!/usr/bin/env python3
"""`run` gives a command's exit code and output, with a `timeout_s` of up to 3,600.

To a client of the present protocol, a host's /mcp sends no byte, not even a head, until the command has ended. The
official client gives up after 300 s of silence, and so does the guide's HAProxy (`timeout server 5m`). So a longer
command's result never comes, and the command runs on. To be quick, this lowers the client's limit to 25 s and runs
`sleep 35`. FULL=1 keeps the client's defaults and runs `sleep 310`.

Cause: for that protocol rmcp waits for the tool's first message before it begins the stream and its keep-alives, and
neither `respond` in crates/server/mcp/src/lib.rs nor `Tools::run` in tools.rs sends one.

CONTROL=1 uses the client's legacy mode, which gets a head at once, and keep-alives.
"""

import os
import sys

try:
    import httpx2
    import mcp
except ImportError:
    os.execv(".tools/venv/bin/python", [".tools/venv/bin/python", "-B", *sys.argv])
import asyncio

from mcp.client.streamable_http import create_mcp_http_client, streamable_http_client
from rig import PORT, TOKEN, Fleet, given, now, verdict

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "create")
    seconds, limit = (310, {}) if os.environ.get("FULL") else (35, {"timeout": httpx2.Timeout(25)})
    mode = {"mode": "legacy"} if os.environ.get("CONTROL") else {}

    async def run():
        http = create_mcp_http_client(headers={"Authorization": f"Bearer {TOKEN}"}, **limit)
        async with mcp.Client(
            streamable_http_client(f"http://{fleet.ip(0)}:{PORT}/mcp", http_client=http), **mode
        ) as client:
            ran = await client.call_tool(
                "run", {"machine": "m", "command": f"sleep {seconds}; echo done", "timeout_s": 600}
            )
            return ran.structured_content["stdout"]

    began = now()
    try:
        got = asyncio.run(run())
    except Exception as error:
        got = error
    verdict(got == "done\n", f"after {now() - began:.0f} s, `sleep {seconds}; echo done` gave {got!r}")
