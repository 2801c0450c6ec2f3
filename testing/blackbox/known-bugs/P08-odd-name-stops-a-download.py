#!/usr/bin/env python3
"""`roost cp` copies a directory out of a machine, whatever its files are called. One name here is not UTF-8."""
from rig import *

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "no machine")
    given(fleet.sh("m", r"mkdir d && echo 1 >d/plain && echo 2 >d/$(printf '\377')").returncode == 0, "no files")
    given(fleet.cli("cp", "m:d/plain", fleet.dir / "plain").returncode == 0, "not even a plain file is copied")
    copied = fleet.cli("cp", "m:d", fleet.dir / "d")
    verdict(copied.returncode == 0 and len(os.listdir(fleet.dir / "d")) == 2, f"`roost cp` said {copied.stderr!r}")
