#!/usr/bin/env python3
"""`events`: "An event is true", and "an event that comes twice has the same id". `idempotency`.

A client gives up on a checkpoint that is still being uploaded, and repeats it with the same `Idempotency-Key`. One checkpoint is
made, as it should be. But there are two events `machine.checkpointed`, with different ids, so a receiver that drops the ids it has
seen counts a checkpoint that was never made.

Cause: `Edit::event` in crates/core/node/src/machine/log_writer/edit.rs names the event for every `Edit::Checkpoint` whose entry is
committed, though `Edit::apply` adds nothing for an id that the machine has. `execute` takes a second capture for the repeat,
since `keeps_checkpoint` is false until the first has landed.

CONTROL=1 leaves out the repeat.
"""

import os
import time

from rig import Fleet, given, verdict

with Fleet(bucket_flags=("--get-ms", "10", "--put-ms", "20", "--max-mib-s", "16")) as fleet:
    fleet.start(2)
    given(fleet.insist("POST", "/v1/machines", {"name": "m"}).status == 201, "the machine")
    given(
        fleet.insist(
            "POST", "/work", {"write": [{"space": "memory", "page": 16, "count": 8000, "seed": 1}]}, to="m"
        ).status
        == 200,
        "the write",
    )
    key = {"Idempotency-Key": "once"}
    given(
        fleet.call("POST", "/v1/machines/m/checkpoints", headers=key, timeout=0.4).status == -1,
        "the checkpoint was too quick",
    )
    given(fleet.insist("POST", "/count", to="m").status == 200, "the machine does not run on")
    if not os.environ.get("CONTROL"):
        given(fleet.insist("POST", "/v1/machines/m/checkpoints", headers=key).status == 201, "the repeat")
    time.sleep(6)
    made = fleet.insist("GET", "/v1/machines/m/checkpoints").json["checkpoints"]
    told = {e["id"] for e in fleet.insist("GET", "/v1/events").json["events"] if e["type"] == "machine.checkpointed"}
    given(made, "no checkpoint was made")
    verdict(len(told) == len(made) == 1, f"{len(made)} checkpoint, and {len(told)} events with ids of their own")
