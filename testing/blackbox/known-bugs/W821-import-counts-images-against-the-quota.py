#!/usr/bin/env python3
"""`stored_bytes` leaves out machines' images. A project that is created again under its name has its machines back.

A project with `max_stored_mib` 100 has one fresh machine of `base`, which stores next to nothing. The machine is exported, deleted and imported.
Usage now has the whole image, before compression, and the project can create and checkpoint nothing. The guide says that an import takes
more room in the bucket, but not that tenants are billed for it and refused.

Cause: an import puts the image's packs into the machine's own log, and `bytes_of` in crates/core/node/src/api/projects/meter.rs tells a
machine's bytes from its image's only by their log. CONTROL=1: the machine is exported only.
"""

import os

from rig import Fleet, given, until, verdict

with Fleet(linux=True, host_flags=("--cache-mib", "300")) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/projects", {"name": "acme", "max_stored_mib": 100}).status == 201, "no project")
    token = fleet.insist("POST", "/v1/tokens", {"project": "acme"}).json["token"]
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}, token=token).status == 201, "no machine")
    given(fleet.cli("export", fleet.dir / "b.tar", "m", *fleet.store).returncode == 0, "no export")
    if not os.environ.get("CONTROL"):
        given(
            fleet.insist("DELETE", "/v1/machines/m").status == 204
            and fleet.cli("import", fleet.dir / "b.tar", *fleet.store).returncode == 0,
            "no import",
        )
    given(fleet.sh("m", "true").returncode == 0, "it does not run")

    def stored():
        return fleet.insist("GET", "/v1/usage", token=token).json["stored_bytes"] >> 20

    until(lambda: stored() > 100, 25, 1)
    made = fleet.insist("POST", "/v1/machines/m/checkpoints", token=token)
    verdict(
        stored() < 100 and made.status == 201,
        f"a machine that has written nothing counts for {stored()} MiB, and its checkpoint got {made.status}",
    )
