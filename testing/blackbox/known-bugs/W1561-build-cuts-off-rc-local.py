#!/usr/bin/env python3
"""A build's step that boots on an earlier stage's disk runs /etc/rc.local, and the image keeps what that had half done.

This one fills a directory if that is missing, as a database's script does, and waits half-way until the test lets it go
on. The image has no /etc/rc.ready. With CONTROL=1 there is one stage, whose guest boots before the script is there.
"""

import os

from rig import Fleet, given, verdict

RC_LOCAL = """#!/bin/sh
if [ ! -d /srv/db ]; then
    mkdir /srv/db
    touch /srv/db/first
    until [ -e /dev/shm/go-on ]; do sleep 1; done
    touch /srv/db/second
fi
touch /dev/shm/ended
"""
FIRST_STAGE = "FROM base AS app\nCOPY --chmod=755 rc.local /etc/\n"
# The step lasts until the script has begun, however busy the computer is.
SECOND_STAGE = "FROM app\nRUN for _ in $(seq 60); do [ -e /srv/db/first ] || sleep 1; done\n"

with Fleet(linux=True) as fleet:
    fleet.start(1)
    (context := fleet.dir / "context").mkdir()
    (context / "rc.local").write_text(RC_LOCAL)
    dockerfile = FIRST_STAGE + ("" if os.environ.get("CONTROL") else SECOND_STAGE)
    built = fleet.cli("image", "build", "app", "-f", "-", context, input=dockerfile, timeout=400)
    given(built.returncode == 0, f"no image: {built.stderr[-200:]!r}")
    made = fleet.insist("POST", "/v1/machines", {"name": "m", "image": "app"})
    given(made.status == 201 or made.doubt, f"no machine: {made}")
    listed = fleet.sh("m", "touch /dev/shm/go-on; until [ -e /dev/shm/ended ]; do sleep 1; done; ls /srv/db")
    given(listed.returncode == 0, f"no listing: {listed.stderr[-200:]!r}")
    files = listed.stdout.split()
    verdict(files == ["first", "second"], f"the build succeeded and rc.local has ended; of its two files there are {files}")
