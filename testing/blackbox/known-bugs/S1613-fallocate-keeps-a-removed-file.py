#!/usr/bin/env python3
"""An image should hold no data of a file that a step has removed. It does if a later `fallocate` reserved its blocks.

The swap file takes every free block, so the allocator's choices do not matter. `/spare` then gives some room back.
With CONTROL=1 there is no swap file.
"""

import os
import secrets

from rig import Fleet, given, verdict

SCAN = """
import re
disk = open('/dev/vda', 'rb', 0)
while block := disk.read(4 << 20):
    if found := re.search(rb'authToken=npm_[0-9a-f]{16}', block):
        print(found[0].decode())
        break
"""
SWAP = "true" if os.environ.get("CONTROL") else "fallocate -l 100G /swapfile"
DOCKERFILE = f"""FROM base
ARG TOKEN
RUN fallocate -l 64M /spare && yes "authToken=$TOKEN" | head -c 4000000 > /private && sync && rm /private && sync
RUN {SWAP}; rm /spare && sync
"""

with Fleet(linux=True) as fleet:
    fleet.start(1)
    (context := fleet.dir / "context").mkdir()
    key = f"npm_{secrets.token_hex(8)}"
    flags = ["--disk-mib", 2048, "--build-arg", f"TOKEN={key}", "-f", "-"]
    built = fleet.cli("image", "build", "app", *flags, context, input=DOCKERFILE, timeout=400)
    given(built.returncode == 0, f"no image: {built.stderr[-200:]!r}")
    made = fleet.insist("POST", "/v1/projects", {"name": "acme"})
    given(made.status == 201 or made.doubt, f"no project: {made}")
    token = fleet.insist("POST", "/v1/tokens", {"project": "acme"}).json["token"]
    made = fleet.insist("POST", "/v1/machines", {"name": "m", "image": "app"}, token=token)
    given(made.status == 201 or made.doubt, f"no machine: {made}")
    ran = fleet.cli("exec", "m", "--", "sudo", "python3", "-c", SCAN, token=token, timeout=400)
    given(ran.returncode == 0, f"no scan: {ran.stderr[-200:]!r}")
    verdict(key not in ran.stdout, f"on its root disk, a project's machine finds {ran.stdout.strip() or 'no key'}")
