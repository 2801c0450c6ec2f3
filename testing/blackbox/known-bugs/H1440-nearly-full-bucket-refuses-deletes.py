#!/usr/bin/env python3
"""A fleet on a nearly full `roost bucket` can still delete machines, and so get room back.

Another program's file leaves 30 MiB of the disk free. The bucket then refuses every new object, a machine's tombstone too.

Cause: `needed_bytes` keeps the room for a copy of the fullest segment from small objects, even when that room is not there.
With CONTROL=1 there is no such file.
"""

import os
import shutil
import subprocess

from rig import Fleet, given, verdict

with Fleet(bucket_flags=(), host_flags=("--spare-guests", "1", "--cache-mib", "200")) as fleet:
    disk = fleet.dir / "bucket"
    fleet.kill("bucket")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=330m", "small", disk], check=True)
    fleet.start_bucket()
    fleet.start(1)
    for number in range(30):
        name = f"m{number}"
        given(fleet.insist("POST", "/v1/machines", {"name": name}).status == 201, "no machine")
        given(fleet.insist("PUT", "/disk/0", os.urandom(2 << 20), to=name).status == 204, "no write")
        given(fleet.insist("POST", f"/v1/machines/{name}/suspend").status == 200, "no suspend")
    if not os.environ.get("CONTROL"):
        (disk / "another-programs").write_bytes(bytes(shutil.disk_usage(disk).free - (30 << 20)))
    deleted = fleet.insist("DELETE", "/v1/machines/m1", seconds=20)
    verdict(deleted.status == 204, f"with {shutil.disk_usage(disk).free >> 20} MiB free, a delete got {deleted.status}")
