#!/usr/bin/env python3
"""`upgrade`: a host can be rolled back until the format has risen, and tokens stay good.

A project makes a sandbox and a link while every host is new. A host that is then rolled back to 4f9b157d answers 401 to both.

Cause: `Claims::Derived` and `DerivedLink` are handed out once all present hosts read them, though the format stays 6.
With CONTROL=1 the host is restarted with the new build.
"""

import os
from urllib.parse import urlsplit

import rig
from rig import Fleet, given, verdict

with Fleet(linux=True, host_flags=("--cache-mib", "300")) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/projects", {"name": "acme"}).status == 201, "no project")
    key = fleet.insist("POST", "/v1/tokens", {"project": "acme"}).json["token"]
    made = fleet.insist("POST", "/sandboxes", {"templateID": "base", "timeout": 600}, token=key).json
    name = made["sandboxID"]
    link = urlsplit(fleet.insist("POST", f"/v1/machines/{name}/links", {}, token=key).json["url"])

    def use():
        read = fleet.insist("GET", "/files?path=/etc/hostname", to=f"49983-{name}", token=made["envdAccessToken"])
        return read.status, fleet.exchange(0, "GET", f"{link.path}?{link.query}", None, {"Host": link.netloc}).status

    given(use() == (200, 307), "they never worked")
    if not os.environ.get("CONTROL"):
        rig.ROOST = os.path.realpath("target/old-builds/format-6/roost")
    given(fleet.terminate(0) == 0 and fleet.start_host(0), "no restart")
    verdict(use() == (200, 307), f"after the restart, the access token and the link get {use()}")
