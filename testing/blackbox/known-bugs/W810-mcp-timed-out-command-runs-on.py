#!/usr/bin/env python3
""""`run` kills its command after `timeout_s`". Two commands with a `timeout_s` of 3 still write a file after 12 s.

- One is `timeout 100 sh -c ... | tail`. `run` answers `timed_out: true` and exit code 137, but the work goes on, since
  `timeout` makes a process group of its own. `Command::run` in crates/server/mcp/src/command.rs kills by
  `Commands::signal` in crates/guest/agent/src/commands/mod.rs, which signals one group, and not the command's cgroup.
- The other's client closes its session with `roost mcp` while it runs. The timer is only in that process, and
  `serve_stdio` in crates/server/mcp/src/lib.rs ends without killing the command. So nothing ever does.

CONTROL=1 leaves out the word `timeout`, and the client waits for its answer.
"""

import os
import sys

try:
    import mcp
except ImportError:
    os.execv(".tools/venv/bin/python", [".tools/venv/bin/python", "-B", *sys.argv])
import asyncio

from mcp.client.stdio import stdio_client
from rig import PORT, ROOST, TOKEN, Fleet, given, verdict

CONTROL = os.environ.get("CONTROL")

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "create")
    env = {"ROOST_URL": f"http://{fleet.ip(0)}:{PORT}", "ROOST_TOKEN": TOKEN}

    async def work():
        async with mcp.Client(stdio_client(mcp.StdioServerParameters(command=ROOST, args=["mcp"], env=env))) as client:

            def run(command):
                return client.call_tool("run", {"machine": "m", "command": command, "timeout_s": 3})

            ran = await run(("" if CONTROL else "timeout 100 ") + "sh -c 'sleep 12; touch late-in-timeout' | tail")
            given(ran.structured_content["timed_out"], f"{ran}")
            call = asyncio.create_task(run("touch began; sleep 12; touch late-without-client"))
            await asyncio.to_thread(fleet.sh, "m", "until [ -e began ]; do sleep 0.1; done")
            if CONTROL:
                await call
        await asyncio.gather(call, return_exceptions=True)

    asyncio.run(work())
    late = [name for name in fleet.sh("m", "sleep 14; ls").stdout.split() if name.startswith("late")]
    verdict(not late, f"files that commands wrote 9 s after their timeout: {late}")
