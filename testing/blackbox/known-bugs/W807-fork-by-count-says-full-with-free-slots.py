#!/usr/bin/env python3
"""`slots`: "A new machine is refused with 507 only if no slot is free."

A client replaces a batch of forks: it deletes them, and once every delete has been acknowledged it asks another host for as many
again with `count`. It gets 507 `fleet_full`, which is not retryable, though all those slots are free. That host had
lost its peers' packets for 0.4 s, which was over before the call.
Forks that are asked for one by one at the same moment (CONTROL=1) are all made.

Cause: `check_room_for` in crates/core/node/src/api/forks.rs counts slots from its host's replica, which lags, and calls that sure
if no host is missing. A single create asks every host before it says 507 (`Placement::attempt`).
"""

import os
import random
import time

from rig import Fleet, given, in_parallel, verdict

COUNT, ROUNDS = 20, 6
with Fleet(host_flags=("--slots", "10", "--spare-guests", "1", "--cache-mib", "200")) as fleet:
    fleet.start(3)
    given(fleet.insist("POST", "/v1/machines", {"name": "parent"}).status == 201, "create")
    time.sleep(3)

    def fork(body):
        return fleet.insist(
            "POST", "/v1/machines/parent/fork", body, via=1, headers={"Idempotency-Key": str(random.random())}
        )

    def delete(name):
        return fleet.insist("DELETE", f"/v1/machines/{name}", via=0)

    batch, refusals = [], []
    for _ in range(ROUNDS):
        remote = [name for name in batch if fleet.owner(name) != 1]
        deleted = in_parallel(delete, set(batch) - set(remote))
        with fleet.cut([0, 2], [1]):
            deleted += in_parallel(delete, remote)
            time.sleep(0.3)
        given(all(it.status == 204 for it in deleted), f"delete: {deleted}")
        replies = in_parallel(fork, [{}] * COUNT) if os.environ.get("CONTROL") else [fork({"count": COUNT})]
        given(all(it.status in (201, 507) for it in replies), f"fork: {replies}")
        refusals += [it for it in replies if it.status == 507]
        batch = [made["name"] for it in replies if it.status == 201 for made in it.json.get("machines", [it.json])]
        time.sleep(3)
    verdict(
        not refusals,
        f"with 29 of 30 slots free, {len(refusals)} of {ROUNDS} calls for {COUNT} forks got 507 {refusals[:1]}",
    )
