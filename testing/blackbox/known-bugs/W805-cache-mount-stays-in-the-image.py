#!/usr/bin/env python3
"""docs/guide/images.md: Roost builds a Dockerfile. In Docker, what a step puts under `RUN --mount=type=cache` is not in the image, and what
the image has at that path is hidden from the step and kept.

Here the build succeeds, a login that the step left in its cache is in every machine of the image, and the step's tidying of that cache has
removed a file of the image's own.

Cause: the mount is parsed and ignored (crates/vm/image/src/dockerfile/mod.rs). With CONTROL=1 the step uses a directory in /dev/shm.
"""

import os

from rig import Fleet, given, verdict

with Fleet(linux=True) as fleet:
    fleet.start(1)
    mount, cache = ("", "/dev/shm/c") if os.environ.get("CONTROL") else ("--mount=type=cache,target=/opt/c", "/opt/c")
    text = f"FROM base\nRUN mkdir /opt/c && touch /opt/c/own\nRUN {mount} mkdir -p {cache} && rm -f {cache}/* && echo key > {cache}/login\n"
    made = fleet.cli("image", "build", "app", "-f", "-", fleet.dir, input=text, timeout=300)
    if made.returncode and "--mount" in made.stderr.splitlines()[-1]:
        verdict(True, "the mount is refused")
    given(
        made.returncode == 0 and fleet.insist("POST", "/v1/machines", {"name": "m", "image": "app"}).status == 201,
        made.stderr,
    )
    files = fleet.sh("m", "ls /opt/c").stdout.split()
    verdict(files == ["own"], f"/opt/c has {files}, where Docker's has ['own']; the build said {made.stderr!r}")
