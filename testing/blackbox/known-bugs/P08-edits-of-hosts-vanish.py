#!/usr/bin/env python3
"""`reboot`: a machine keeps its disks. A line that was added to /etc/hosts is gone after a reboot."""
from rig import *

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "no machine")
    given(fleet.sh("m", "echo 127.0.0.9 mine | sudo tee -a /etc/hosts && sync").returncode == 0, "no edit")
    given(fleet.insist("POST", "/v1/machines/m/reboot").status == 200, "no reboot")
    hosts = fleet.sh("m", "cat /etc/hosts")
    given(hosts.returncode == 0, f"it runs no command: {hosts.stderr}")
    verdict("mine" in hosts.stdout, f"after a reboot /etc/hosts holds {hosts.stdout!r}")
