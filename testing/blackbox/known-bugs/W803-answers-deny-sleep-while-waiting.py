#!/usr/bin/env python3
"""`own-writes`, and docs/reference/api.md: a machine's `sleep_while_waiting` "is left out if it is false, and from a list".

A machine has the setting. The answers to `wake`, `flush`, `suspend`, `restore` and `reboot` show that machine, and leave
it out, and so say that it is false. A GET shows that it is still true.

Cause: `info_in` in crates/core/node/src/api/status.rs takes it from the profile, which the owner's report of these
calls lacks.

CONTROL=1 asks by GET after each call.
"""

import os

from rig import Fleet, given, verdict

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(
        fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base", "sleep_while_waiting": True}).status == 201,
        "create",
    )
    saved, denied = {"checkpoint": fleet.insist("POST", "/v1/machines/m/checkpoints").json["id"]}, []
    for call in ("wake", "flush", "suspend", "restore", "reboot"):
        reply = fleet.insist("POST", f"/v1/machines/m/{call}", saved if call == "restore" else None)
        given(reply.status == 200, f"{call}: {reply}")
        machine = (fleet.insist("GET", "/v1/machines/m") if os.environ.get("CONTROL") else reply).json
        denied += [] if machine.get("sleep_while_waiting") else [call]
    verdict(not denied, f"the calls whose answers say that the setting is off: {denied}")
