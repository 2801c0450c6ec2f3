#!/usr/bin/env python3
"""`idempotency`: forks by `count` are "all from one moment", and a retryable error is one that a repeat can mend.

Three forks are made with an `Idempotency-Key`. The parent runs on, and the first fork is deleted. The call is then repeated, with no fault.
It makes the deleted fork again, under its old name and address but from the parent's present, and gets a retryable 502: "only 1 of 3 forks are
known to have been made … A repeat … tries the rest again". All three exist, no repeat ever gets another answer, and none names the new machine.
With CONTROL=1 the second fork is deleted instead, and the repeat makes it again from the first moment and gets 201.

Cause: `Node::fork_all` in crates/core/node/src/api/forks.rs takes the moment only from the first fork, and makes that anew without looking
for its siblings. `fork_like` then finds their names taken by forks of another moment.
"""

import os

from rig import Fleet, given, verdict

with Fleet(host_flags=("--cache-mib", "200")) as fleet:
    fleet.start(2)
    given(
        fleet.insist("POST", "/v1/machines", {"name": "m"}).status == 201
        and fleet.insist("POST", "/count", to="m").status == 200,
        "the parent",
    )
    fork = dict(method="POST", path="/v1/machines/m/fork", body={"count": 3}, headers={"Idempotency-Key": "once"})
    names = [machine["name"] for machine in fleet.insist(**fork).json["machines"]]
    given(all(fleet.insist("POST", "/count", to="m").status == 200 for _ in range(5)), "the parent's later requests")
    given(
        fleet.insist("DELETE", f"/v1/machines/{names[1 if os.environ.get('CONTROL') else 0]}").status == 204, "delete"
    )
    again = fleet.insist(**fork, seconds=10)
    counters = [fleet.insist("GET", "/", to=name).json.get("counter") for name in names]
    verdict(
        not again.retryable and set(counters) <= {1, None},
        f"repeats for 10 s ended in {again}, and the forks' counters are {counters}",
    )
