#!/usr/bin/env python3
"""docs/reference/images.md: a context's files keep their `user.*` attributes. Over 4 KiB of them fail the build.

The context is on a tmpfs, which takes such attributes from Linux 6.6 on. With CONTROL=1 the attribute has 1,000 bytes.
"""

import os
import subprocess

from rig import Fleet, given, verdict

SIZE = 1000 if os.environ.get("CONTROL") else 6000

with Fleet(linux=True) as fleet:
    fleet.start(1)
    (context := fleet.dir / "context").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "context", context], check=True)
    (context / "logo.png").write_text("picture\n")
    os.setxattr(context / "logo.png", "user.resource", b"x" * SIZE)
    built = fleet.cli("image", "build", "app", "-f", "-", context, input="FROM base\nCOPY . /app/\n", timeout=400)
    subprocess.run(["umount", context], check=True)
    given(built.returncode == 0 or "No space left" in built.stderr, f"another failure: {built.stderr[-200:]!r}")
    verdict(built.returncode == 0, f"the build ends with {built.stderr[-200:]!r}")
