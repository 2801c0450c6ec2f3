#!/usr/bin/env python3
""""`read_file` takes a file of up to 2 MiB". Through a host's /mcp, the official client gets none over 512 KiB.

It writes a text file of 600 kB with `write_file`, and `read_file` then fails with "Server-sent event exceeded the
1048576 byte limit", which is an error of the protocol and no result that a model could read.

Cause: `result_of` in crates/server/mcp/src/tools.rs sends the content twice, as text and as structured content, and
`respond` in lib.rs sends the answer as one server-sent event and not as plain JSON. The client takes events of 1 MiB.

CONTROL=1 uses a file of 400 kB.
"""

import os
import sys

try:
    import httpx2
    import mcp
except ImportError:
    os.execv(".tools/venv/bin/python", [".tools/venv/bin/python", "-B", *sys.argv])
import asyncio

from mcp.client.streamable_http import streamable_http_client
from rig import PORT, TOKEN, Fleet, given, verdict

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "create")
    text, file = "0123456789" * (40000 if os.environ.get("CONTROL") else 60000), {"machine": "m", "path": "f"}

    async def round_trip():
        http = httpx2.AsyncClient(headers={"Authorization": f"Bearer {TOKEN}"}, timeout=None)
        async with mcp.Client(streamable_http_client(f"http://{fleet.ip(0)}:{PORT}/mcp", http_client=http)) as client:
            given(not (await client.call_tool("write_file", {**file, "content": text})).is_error, "write")
            try:
                return (await client.call_tool("read_file", file)).structured_content["content"]
            except Exception as error:
                return repr(error)

    got = asyncio.run(round_trip())
    verdict(got == text, f"`read_file` of {len(text)} bytes gave {got[:120]}")
