#!/usr/bin/env python3
"""A `COPY --chown` or `--chmod` gives neither its owner nor its mode to a
subdirectory that the image has already. The build is ready, the image's user cannot write in its own tree, and a directory of mode 700 is open to all.

It is the usual Dockerfile of a workspace: copy `web/package.json`, install, and then `COPY --chown=user . /app`. BuildKit gives every directory
below the destination the source's mode and the owner (`overwriteTargetMetadata` in fsutil's copy.go).

Cause: `merge` in crates/vm/image/src/build/steps.sh goes into a directory that exists, and never gives it the staged one's owner, mode or attributes.

CONTROL=1 leaves out the earlier steps that make those directories.
"""

import os

from rig import Fleet, given, verdict

with Fleet(linux=True) as fleet:
    fleet.start(1)
    context = fleet.dir / "context"
    for name, mode in [("web", 0o755), ("keys", 0o700)]:
        (context / name).mkdir(mode, parents=True)
        (context / name / "package.json").write_text("{}")
    earlier = "" if os.environ.get("CONTROL") else "COPY web/package.json /app/web/\nRUN mkdir /app/keys\n"
    (context / "Dockerfile").write_text(f"FROM base\n{earlier}COPY --chown=user:user . /app\n")
    built = fleet.cli("image", "build", "app", context)
    given(built.returncode == 0, built.stderr)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "app"}).status == 201, "create")
    has = fleet.sh("m", "stat -c '%n %U %a' /app/web /app/keys; mkdir /app/web/dist 2>&1").stdout.splitlines()
    verdict(has == ["/app/web user 755", "/app/keys user 700"], f"after COPY --chown=user the image has {has}")
