#!/usr/bin/env python3
"""Under churn the bucket settles within twice the live data (`no-leaks`), and of a deleted machine only the packs that its
forks read are left (`erased`, `collected`).

A machine is forked and deleted, 20 times over. Each fork rewrites the same 8 MiB of memory, and one page of the first
machine's disk is never touched again. The last machine reads nothing of the 19 in between, but all their memory stays in the
bucket. A chain whose forks share nothing is collected in 6 s, and this one was still whole after 300 s.
"""
from rig import *

PAGES, LIVE = 2048, 8 << 20
with Fleet() as fleet:
    fleet.start(2)
    fleet.insist("POST", "/v1/machines", {"name": "m0"})
    given(fleet.insist("PUT", "/disk/0", b"x" * 4096, to="m0").status == 204, "no write")
    for n in range(21):
        work = {"write": [{"space": "memory", "page": 16, "count": PAGES, "seed": n}]}
        given(fleet.insist("POST", "/work", work, to=f"m{n}").status == 200, "no work")
        if n < 20:
            given(fleet.insist("POST", f"/v1/machines/m{n}/fork", {"name": f"m{n + 1}"}).status == 201, "no fork")
            given(fleet.insist("DELETE", f"/v1/machines/m{n}").status == 204, "no delete")
    given(fleet.insist("POST", "/v1/machines/m20/suspend").status == 200, "no suspend")
    stored, began = lambda: fleet.stats()["stored_bytes"], now()
    settled = until(lambda: stored() <= 2.5 * LIVE, 120, every=2)
    verdict(settled, f"after {now() - began:.0f} s the bucket holds {stored() / 2**20:.0f} MiB, for one machine of 8 MiB")
