#!/usr/bin/env python3
"""`host-survives`: a host does not exit because its cache is damaged.

Cause: `FileMedium::open` fails if no file can be made, though a running cache does without one. With CONTROL=1 the disk is sound.
"""

import os
import subprocess

from rig import Fleet, verdict

with Fleet(host_flags=("--spare-guests", "1", "--cache-mib", "200")) as fleet:
    cache = fleet.dir / "cache-0"
    cache.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "rw" if os.environ.get("CONTROL") else "ro", "none", cache], check=True)
    verdict(fleet.start_host(0), f"the host's last line was: {fleet.log(0).splitlines()[-1]}")
