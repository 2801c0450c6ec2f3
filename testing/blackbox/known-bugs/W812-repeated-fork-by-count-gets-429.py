#!/usr/bin/env python3
"""`idempotency`: a fork "that is repeated with its `Idempotency-Key` gets the first answer again ... for as long as what it made exists".

A project makes three forks with `count`, and gives their parent more memory, all within its quota. The repeat of the fork, which has
nothing left to make, gets a final 429. A client whose first answer was lost is so told that no fork was made, and never learns their names.

Cause: `fork_many` in crates/core/node/src/api/forks.rs reserves the parent's present `memory_mib` for every name (`cost_of_fork`)
before it looks whether the call is a repeat. With CONTROL=1 the parent is not resized.
"""

import os

from rig import Fleet, given, verdict

with Fleet(host_flags=("--spare-guests", "1", "--cache-mib", "200")) as fleet:
    fleet.start(2)
    given(fleet.insist("POST", "/v1/projects", {"name": "acme", "max_memory_mib": 400}).status == 201, "project")
    token = fleet.insist("POST", "/v1/tokens", {"project": "acme"}).json["token"]
    given(
        fleet.insist("POST", "/v1/machines", {"name": "parent", "memory_mib": 64}, token=token).status == 201, "create"
    )

    def fork():
        return fleet.insist(
            "POST", "/v1/machines/parent/fork", {"count": 3}, token=token, headers={"Idempotency-Key": "k"}
        )

    first = fork()
    given(first.status == 201, f"fork: {first}")
    if not os.environ.get("CONTROL"):
        given(fleet.insist("PATCH", "/v1/machines/parent", {"memory_mib": 128}, token=token).status == 200, "resize")
    repeat = fork()
    verdict(repeat.status == 201 and repeat.json == first.json, f"the call got 201, and its repeat {repeat}")
