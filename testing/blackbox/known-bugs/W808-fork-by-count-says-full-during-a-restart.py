#!/usr/bin/env python3
"""`slots`: "A new machine is refused with 507 only if no slot is free". `drain`: "A rolling restart refuses no request".

A lone host with 999 free slots is being restarted, and lingers. A create gets a retryable 503 then, but a fork by `count` gets 507
`fleet_full`, which is final, so its client gives up.

Cause: `check_room_for` in crates/core/node/src/api/forks.rs counts only eligible hosts, and is sure of itself though some are only
stopping. CONTROL=1: the fork has no `count`.
"""

import os
import time

from rig import Fleet, given, verdict

with Fleet(host_flags=("--cache-mib", "100", "--linger-s", "4")) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m"}).status == 201, "no machine")
    fleet.processes[0].terminate(), time.sleep(1.5)
    forked = fleet.call("POST", "/v1/machines/m/fork", {} if os.environ.get("CONTROL") else {"count": 2})
    verdict(forked.status in (201, 503), f"with 999 free slots the fork got {forked}")
