#!/usr/bin/env python3
"""fork: a fork with a copy of the volume always fails if the parent's memory takes some 25 s to upload.

A machine with a volume has changed 128 MiB of memory, and the bucket takes 4 MiB a second. A fork with `volume` waits for
the whole upload, and then gets 503, "the parent's volume changed during the fork". The volume has not changed, and nothing
has failed. Each repeat ends in the same way for as long as the guest goes on changing that much memory. With CONTROL=1 the
fork asks for no copy of the volume, and is made at the first try after just as long.

Cause: `Owner::share_volume` (crates/core/node/src/machine/owner/fork_volume.rs) commits the volume's share at once, but
the fork can pin it only after the machine's share, which waits for the memory. Meanwhile `tidy`
(crates/core/node/src/background/shares.rs), which runs about every 15 s, finds it unpinned and closes it. So
`Machines::copy_volume` (machine/volume_claim.rs) refuses.
"""

import os

from rig import Fleet, given, verdict

with Fleet(bucket_flags=("--max-mib-s", "4")) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/volumes", {"name": "v", "size_mib": 8}).status == 201, "volume")
    made = fleet.insist("POST", "/v1/machines", {"name": "m", "memory_mib": 256, "volume": "v", "idle_timeout_ms": 0})
    given(made.status == 201, f"create: {made}")
    given(fleet.insist("PUT", "/volume/0", b"x" * 4096, to="m").status == 204, "write")

    tries = []
    for seed in (1, 2):
        work = {"write": [{"space": "memory", "page": 16, "count": 128 * 256, "seed": seed}]}
        given(fleet.insist("POST", "/work", work, to="m").status == 200, "work")
        body = {"name": "f"} if os.environ.get("CONTROL") else {"name": "f", "volume": "copy"}
        tries.append(fleet.call("POST", "/v1/machines/m/fork", body, timeout=120))
        given(tries[-1].seconds > 25, f"the upload was too quick: {tries}")
        if tries[-1].status == 201:
            break
    verdict(tries[-1].status == 201, f"with no fault, the fork's tries got {tries}")
