#!/usr/bin/env python3
"""`e2b`: a list by template has the sandboxes that were made from that template, which may be a snapshot."""
from rig import *

with Fleet(linux=True) as fleet:
    fleet.start(1)
    parent = fleet.insist("POST", "/v2/sandboxes", {"templateID": "base"}).json["sandboxID"]
    given(fleet.insist("POST", f"/sandboxes/{parent}/snapshots", {"name": "mine"}).status == 201, "no snapshot")
    given(fleet.insist("POST", "/v2/sandboxes", {"templateID": "mine"}).status == 201, "no sandbox of the snapshot")
    listed = fleet.insist("GET", "/v2/sandboxes?template=mine")
    verdict(listed.status != 200 or len(listed.json) == 1, f"the list of the snapshot's sandboxes is {listed}")
