#!/usr/bin/env python3
"""docs/limits.md: after a 502, a repeat of a fork by `count` with the same `Idempotency-Key` makes the rest from the same moment,
"while the parent and the first fork exist".

The host that is making 60 forks is killed part of the way. The forks that exist are rebooted, and so need no page of their parent's. A minute later the
client repeats the call. The parent and every fork that was made still exist, and yet the repeat gets 502 "no longer keeps the moment of these
forks". So does every later one, though each is marked retryable and says that a repeat tries the rest again. The call can never be completed.

Cause: `fork_like` in crates/core/node/src/api/forks.rs counts on the first fork's pin to keep the parent's share open. But `tidy` in
background/shares.rs removes a fork's pin once that reads none of its parent's packs, and then closes the share.

CONTROL=1 leaves the forks unused.
"""

import os
import threading
import time

from rig import Fleet, given, until, verdict

COUNT = 60
with Fleet(bucket_flags=("--get-ms", "30", "--put-ms", "60")) as fleet:
    fleet.start(3)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "idle_timeout_ms": 500}).status == 201, "the parent")
    given(fleet.insist("POST", "/count", to="m").status == 200, "its request")
    doomed = (fleet.owner("m") + 1) % 3
    fork = dict(method="POST", path="/v1/machines/m/fork", body={"count": COUNT}, headers={"Idempotency-Key": "once"})

    def forks(**how):
        return [m["name"] for m in fleet.insist("GET", "/v1/machines", **how).json["machines"] if m["name"] != "m"]

    threading.Thread(target=fleet.call, kwargs={**fork, "via": doomed}).start()
    given(until(lambda: forks(via=doomed), 10, 0.005), "no fork was made")
    fleet.kill(doomed)
    time.sleep(3)
    made = until(forks, 30)
    given(0 < len(made) < COUNT, f"{len(made)} forks were made")
    if not os.environ.get("CONTROL"):
        given(
            all(fleet.insist("POST", f"/v1/machines/{name}/reboot").status == 200 for name in made), "a fork's reboot"
        )
    time.sleep(65)
    again = fleet.insist(**fork, seconds=10)
    given(all(fleet.insist("GET", f"/v1/machines/{name}").status == 200 for name in ["m", *made]), "a machine is gone")
    verdict(
        again.status == 201 and len(again.json["machines"]) == COUNT,
        f"the parent and its first {len(made)} forks exist, and repeats for 10 s ended in {again}",
    )
