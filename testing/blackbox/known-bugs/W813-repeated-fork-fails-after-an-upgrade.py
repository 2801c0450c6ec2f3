#!/usr/bin/env python3
"""`idempotency`, `upgrade`: through an upgrade "tokens and idempotency keys stay good", and a repeat gets the first answer on any host.

E2B's fork with `count: 3` is made with an `Idempotency-Key` at a host of the previous release, and repeated at an upgraded one, as an SDK does
when a rolling upgrade breaks its connection. The repeat gives the first fork, and 409 "there is already a machine" for each other one. The
client so counts them as failed, though they exist and run.

Cause: `Naming::beside` (crates/core/node/src/api/create.rs, used by `fork_like` in forks.rs) gives every fork but the first a request id that
the previous release did not, and `first_answer_from` accepts only the new one.

CONTROL=1: both hosts run this release.
"""

import os
from pathlib import Path

from rig import ROOST, TOKEN, Fleet, given, verdict

# `scripts/old-build 5` makes it.
FIRST = ROOST if os.environ.get("CONTROL") else os.path.realpath("target/old-builds/format-5/roost")
with Fleet(linux=True) as fleet:
    # The previous release needs a fleet of format 5, and so an image that is made in one. Debian's packages are at hand from the rig's own.
    fleet.store[1] = "s3://roost/five"
    os.environ["ROOST_DOWNLOADS"] = str(Path(os.environ["RIG_IMAGE"]).parents[1] / "downloads")
    built = fleet.cli("image", "build", "base", "--minimal", "--max-format", "5", *fleet.store, timeout=600)
    given(built.returncode == 0, f"no image: {built.stderr}")
    given(fleet.start_host(0, prefix=("sh", "-c", 'shift; exec "$0" "$@"', FIRST)) and fleet.start_host(1), "no hosts")
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "no machine")

    def fork(via):
        reply = fleet.insist(
            "POST", "/sandboxes/m/fork", {"count": 3}, via=via, headers={"X-API-Key": TOKEN, "Idempotency-Key": "k"}
        )
        return (
            [it["sandbox"]["sandboxID"] if "sandbox" in it else it for it in reply.json]
            if reply.status == 201
            else [reply]
        )

    first = fork(0)
    given(all(isinstance(it, str) for it in first), f"no forks: {first}")
    again = fork(1)
    verdict(again == first, f"the call got {first}, and its repeat {again}")
