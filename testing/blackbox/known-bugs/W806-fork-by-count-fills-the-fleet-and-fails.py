#!/usr/bin/env python3
"""docs/reference/api.md, of a fork: "507: Too few slots are free", which has no effect.

One host runs Linux guests, and has 3 free slots. Another lacks QEMU, and so runs only probes. A call for 6 forks of a Linux machine
is not refused. It makes 3, which take every slot that a Linux machine can have, and answers with a retryable 502 that does not name them.
A repeat with its Idempotency-Key, as the error advises, gets 502 for ever. With no second host (CONTROL=1) the call gets 507, and makes none.

Cause: `check_room_for` in crates/core/node/src/api/forks.rs ranks hosts for the first fork's name, which has no row yet. So
`Ranking::describe` gives a probe's settings, and the slots of hosts that cannot run the parent's image are counted as free.
"""

import os
import time

from rig import Fleet, given, verdict

with Fleet(linux=True, host_flags=("--slots", "4", "--spare-guests", "1", "--cache-mib", "300")) as fleet:
    fleet.start(1)
    if not os.environ.get("CONTROL"):
        given(
            fleet.start_host(1, env={"PATH": "/nonexistent"}) and "cannot run Linux guests" in fleet.log(1),
            "no host without QEMU",
        )
    given(fleet.insist("POST", "/v1/machines", {"name": "parent", "image": "base"}).status == 201, "create")
    time.sleep(3)
    replies = [
        fleet.call("POST", "/v1/machines/parent/fork", {"count": 6}, via=0, headers={"Idempotency-Key": "k"})
        for _ in range(2)
    ]
    forks = len(fleet.insist("GET", "/v1/machines", via=0).json["machines"]) - 1
    verdict(
        forks == 0 and replies[0].status in (503, 507), f"{forks} of 6 forks were made, and the answers were {replies}"
    )
