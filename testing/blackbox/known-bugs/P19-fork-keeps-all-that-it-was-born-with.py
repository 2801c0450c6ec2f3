#!/usr/bin/env python3
"""Of a deleted machine only the packs that its forks read are left (`erased`, `collected`).

A machine is forked and deleted. The fork rewrites all 8 MiB of its memory, and goes on reading one page of its parent's disk.
The parent's memory stays in the bucket, because a fork keeps all that it was born with while it reads any of it.
"""
from rig import *

PAGES, LIVE = 2048, 8 << 20
with Fleet() as fleet:
    fleet.start(2)
    work = lambda seed: {"write": [{"space": "memory", "page": 16, "count": PAGES, "seed": seed}]}
    fleet.insist("POST", "/v1/machines", {"name": "parent"})
    given(fleet.insist("PUT", "/disk/0", b"x" * 4096, to="parent").status == 204, "no write")
    given(fleet.insist("POST", "/work", work(0), to="parent").status == 200, "no work")
    given(fleet.insist("POST", "/v1/machines/parent/fork", {"name": "child"}).status == 201, "no fork")
    given(fleet.insist("DELETE", "/v1/machines/parent").status == 204, "no delete")
    given(fleet.insist("POST", "/work", work(1), to="child").status == 200, "no work")
    given(fleet.insist("POST", "/v1/machines/child/suspend").status == 200, "no suspend")
    stored, began = lambda: fleet.stats()["stored_bytes"], now()
    settled = until(lambda: stored() <= 1.6 * LIVE, 120, every=2)
    verdict(settled, f"after {now() - began:.0f} s the bucket holds {stored() / 2**20:.0f} MiB, for one machine of 8 MiB")
