#!/usr/bin/env python3
"""A build may ask for a root disk of up to 1 TiB. With that size, the guest of its steps does not boot.

A computer that is too busy gives the same error, so a build with a small disk must boot first.
The guests are emulated, since it has been seen only so. With CONTROL=1 the second disk is small too.
"""

import os

from rig import Fleet, given, verdict

SMALL_MIB = 4096
LARGE_MIB = 2 * SMALL_MIB if os.environ.get("CONTROL") else 1 << 20

with Fleet(linux=True, host_flags=("--accel", "tcg")) as fleet:

    def build(disk_mib: int) -> str:
        """Returns its log. The step fails either way, which spares the wait for the image."""
        flags = ["--disk-mib", disk_mib, "-f", "-"]
        dockerfile = "FROM base\nRUN echo ran:$((6 * 7)); false\n"
        built = fleet.cli("image", "build", f"app{disk_mib}", *flags, context, input=dockerfile, timeout=250)
        return built.stdout + built.stderr

    fleet.start(1)
    (context := fleet.dir / "context").mkdir()
    given("ran:42" in (said := build(SMALL_MIB)), f"no step runs on a small disk: {said[-200:]!r}")
    said = build(LARGE_MIB)
    given("ran:42" in said or "did not boot" in said, f"another failure: {said[-200:]!r}")
    verdict("ran:42" in said, f"with --disk-mib {LARGE_MIB} the build ends with {said[-200:]!r}")
