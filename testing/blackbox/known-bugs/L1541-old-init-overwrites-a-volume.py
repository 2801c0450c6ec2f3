#!/usr/bin/env python3
"""`volume-durable`, `linux-disks`: a Linux machine's boot keeps what its volume holds.

The image is made by the last build of format 2, from `scripts/old-build 2`, and the host is this build.
One volume has data and a first page of zeros. Another has no journal, and is not unmounted before a reboot.

Cause: a machine keeps its image's init. IMAGE_BY names another build for the image, with which this holds.
"""

import os

import rig
from rig import Fleet, given, verdict

DATA = os.urandom(255 * 4096)
NEW = os.environ.setdefault("HOSTS_BY", rig.ROOST)
rig.ROOST = os.path.realpath(os.environ.get("IMAGE_BY", "target/old-builds/format-2/roost"))


def attach(name: str, image: str, volume: str) -> None:
    made = fleet.insist("POST", "/v1/machines", {"name": name, "image": image, "volume": volume})
    given(made.status == 201, f"no machine: {made}")


def delete(name: str) -> None:
    given(fleet.insist("DELETE", f"/v1/machines/{name}").status == 204, "no delete")


with Fleet(linux=True) as fleet:
    rig.ROOST = NEW
    fleet.start(1)
    for volume in ("raw", "plain"):
        given(fleet.insist("POST", "/v1/volumes", {"name": volume, "size_mib": 64}).status == 201, "no volume")

    attach("writer", "probe", "raw")
    given(fleet.insist("PUT", "/volume/1", DATA, to="writer").status == 204, "no write")
    delete("writer")
    attach("first", "base", "raw")
    given(fleet.sh("first", "sync").returncode == 0, "no boot")
    delete("first")
    attach("reader", "probe", "raw")
    is_formatted = fleet.insist("GET", "/volume/1?count=255", to="reader").body != DATA

    attach("second", "base", "plain")
    drop = "umount /volume && tune2fs -O ^has_journal /dev/vdb && mount /dev/vdb /volume && touch /volume/old && sync"
    given(fleet.sh("second", f"sudo sh -c '{drop}'").returncode == 0, "the journal stayed")
    given(fleet.insist("POST", "/v1/machines/second/reboot").status == 200, "no reboot")
    given(fleet.sh("second", "ls /volume/old").returncode == 0, "no volume after the reboot")
    is_writable = fleet.sh("second", "touch /volume/new").returncode == 0

    said = f"data was overwritten: {is_formatted}; an unchecked volume with no journal is writable: {is_writable}"
    verdict(not is_formatted and not is_writable, said)
