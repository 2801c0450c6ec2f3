#!/usr/bin/env python3
"""B6: a running machine's root disk is flushed at most 60 s apart, so no crash loses a write that was answered over 60 s before it.

The bucket carries 1 MiB/s, which the host has had no occasion to learn. A machine writes 80 MiB to its root disk, and is
answered before the link has been full. After 62 s the host loses its power.
"""
from rig import *

PAGES = 80 * 256

with Fleet(bucket_flags=("--get-ms", "10", "--put-ms", "20", "--max-mib-s", "1")) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "idle_timeout_ms": 0, "disk_mib": 128}).status == 201, "no machine")
    work = {"write": [{"space": "disk", "page": 0, "count": PAGES, "seed": 1}]}
    given(fleet.call("POST", "/work", work, to="m", timeout=200).status == 200, "no write")
    time.sleep(62)
    fleet.kill(0, power_cut=True)
    given(fleet.start_host(1), "no second host")
    page = fleet.insist("GET", f"/disk/{PAGES - 1}", to="m")
    given(page.status == 200, f"no read: {page}")
    verdict(any(page.body), f"a write that was answered 62 s before the power cut was {'kept' if any(page.body) else 'lost'}")
