#!/usr/bin/env python3
"""`write_file`'s `user` is "who is to own a *new* file", and `roost cp --user` is "who owns what is *made* there". Both also give a file that
exists to that user, without a word, and keep its mode.

A model edits a service's private settings, and a file of sudo's. The service can then no longer read its own file, and `sudo` no longer works.

Cause: `set_owner_and_mode` in crates/guest/agent/src/files/transfer.rs always changes the owner, as E2B's upload does, and so undoes `inherit` in
staging.rs. `write_file` in crates/server/mcp/src/tools.rs cannot ask for the old one.

CONTROL=1 names each file's owner in the call.
"""

import os

from rig import Fleet, given, verdict

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "create")
    given(
        fleet.sh("m", "echo old | sudo install -o www-data -m 600 /dev/stdin /etc/app.conf").returncode == 0, "no file"
    )
    for path, owner, content in [
        ("/etc/app.conf", "www-data", "new\n"),
        ("/etc/sudoers.d/roost", "root", "user ALL=(ALL) NOPASSWD: ALL\n# edited\n"),
    ]:
        arguments = {
            "machine": "m",
            "path": path,
            "content": content,
            **({"user": owner} if os.environ.get("CONTROL") else {}),
        }
        wrote = fleet.call(
            "POST",
            "/mcp",
            {
                "jsonrpc": "2.0",
                "id": 1,
                "method": "tools/call",
                "params": {"name": "write_file", "arguments": arguments},
            },
            headers={"Accept": "application/json, text/event-stream"},
        )
        given(b'"isError":false' in wrote.body, f"write_file: {wrote}")
    read, sudo = fleet.cli("exec", "m", "-u", "www-data", "--", "cat", "/etc/app.conf"), fleet.sh("m", "sudo -n id -un")
    verdict(
        (read.stdout, sudo.stdout) == ("new\n", "root\n"),
        f"the file's owner reads {read.stdout + read.stderr!r}, and sudo says {sudo.stdout + sudo.stderr!r}",
    )
