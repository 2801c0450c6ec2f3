#!/usr/bin/env python3
"""`hangs`: a machine can be deleted at once with `force`.

One machine writes and flushes until the disk of `roost bucket` is full, and is then deleted.

Cause: the owner repeats the refused entry for ever, and the tombstone waits for its outcome. With CONTROL=1 it stops short of full.
"""

import os
import shutil
import subprocess

from rig import Fleet, given, verdict

with Fleet(bucket_flags=(), host_flags=("--spare-guests", "1", "--cache-mib", "100")) as fleet:
    disk = fleet.dir / "bucket"
    fleet.kill("bucket")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "small", disk], check=True)
    fleet.start_bucket()
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "disk_mib": 512}).status == 201, "no machine")
    for mib in range(40 if os.environ.get("CONTROL") else 120):
        given(fleet.insist("PUT", f"/disk/{256 * mib}", os.urandom(1 << 20), to="m").status == 204, "no write")
        if fleet.call("POST", "/v1/machines/m/flush", timeout=15).status not in (200, 204):
            break
    deleted = fleet.insist("DELETE", "/v1/machines/m?force=true", seconds=30)
    verdict(deleted.status == 204, f"with {shutil.disk_usage(disk).free >> 20} MiB free, a delete got {deleted.status}")
