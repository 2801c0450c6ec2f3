#!/usr/bin/env python3
"""A Dockerfile that unpacks a distribution's root filesystem (`ADD rootfs.tar /`) makes a ready image in which no name resolves, not even
`localhost`. Such archives, and `docker export`'s, have an empty /etc/hosts and /etc/resolv.conf, which Docker covers at each start. `roost image import`
of one puts Roost's own there.

Cause: `prepare_image` in crates/guest/init/src/first_boot.rs writes those files once, before the first step, and `merge` in
crates/vm/image/src/build/steps.sh replaces them. Neither a later step nor the image's boot puts them back.

CONTROL=1 leaves those two files out of the archive.
"""

import os
import tarfile

from rig import Fleet, given, verdict

with Fleet(linux=True) as fleet:
    fleet.start(1)
    (context := fleet.dir / "context").mkdir()
    with tarfile.open(context / "rootfs.tar", "w") as archive:
        for name in ["etc/motd"] + ([] if os.environ.get("CONTROL") else ["etc/hosts", "etc/resolv.conf"]):
            archive.addfile(tarfile.TarInfo(name))
    (context / "Dockerfile").write_text("FROM base\nADD rootfs.tar /\n")
    built = fleet.cli("image", "build", "app", context)
    given(built.returncode == 0, built.stderr)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "app"}).status == 201, "create")
    found, servers = (
        fleet.sh("m", it).stdout.split() for it in ["getent -s files hosts localhost", "cat /etc/resolv.conf"]
    )
    verdict(found and servers, f"localhost is {found}, and resolv.conf has {servers}")
