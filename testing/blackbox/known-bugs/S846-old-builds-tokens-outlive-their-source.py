#!/usr/bin/env python3
"""SECURITY.md, of a project's token: "Whatever it fetches or makes ends when it expires or is revoked". The fix of S532 misses what 4f9b157d made.

On 4f9b157d a project's key makes a machine token and a sandbox. The fleet is upgraded, and the operator revokes the key and then every token that is listed.
The machine token outlives the key. The sandbox's access token, which is in no list and never expires, still writes as root at the end.

Cause: the old kinds name no source, and hosts accept them for ever, even for a project's machine (crates/server/host/src/auth/access.rs).
With CONTROL=1 the new build makes them.
"""

import os
import time

import rig
from rig import ROOST, Fleet, given, verdict

with Fleet(linux=True, host_flags=("--cache-mib", "400")) as fleet:
    rig.ROOST = ROOST if os.environ.get("CONTROL") else os.path.realpath("target/old-builds/format-6/roost")
    fleet.start(1)
    rig.ROOST = ROOST
    given(fleet.insist("POST", "/v1/projects", {"name": "acme"}).status == 201, "no project")
    key = fleet.insist("POST", "/v1/tokens", {"project": "acme"}).json
    made = fleet.insist("POST", "/sandboxes", {"templateID": "base", "timeout": 600}, token=key["token"]).json
    name = made["sandboxID"]
    child = fleet.insist("POST", "/v1/tokens", {"machines": [name]}, token=key["token"]).json
    fleet.terminate(0), given(fleet.start_host(0), "no upgrade")

    def write(token):
        return fleet.insist(
            "POST",
            "/files?path=/root/f&username=root",
            b"x",
            to=f"49983-{name}",
            token=token,
            headers={"Content-Type": "application/octet-stream"},
        ).status

    given(write(child["token"]) == write(made["envdAccessToken"]) == 200, "the upgrade has ended the tokens")
    given(fleet.insist("DELETE", f"/v1/tokens/{key['id']}").status == 204, "no revocation")
    time.sleep(3)
    of_child = write(child["token"])
    for token in fleet.insist("GET", "/v1/tokens").json["tokens"]:
        fleet.insist("DELETE", f"/v1/tokens/{token['id']}")
    time.sleep(3)
    of_access = write(made["envdAccessToken"])
    verdict(
        200 not in (of_child, of_access),
        f"with its maker revoked the machine token gets {of_child}; with no token left the access token gets {of_access}",
    )
