#!/usr/bin/env python3
"""`refusal-no-effect`: "A request that Roost refuses with 503, or with any 4xx, has had no effect."

A Linux machine's host is stopped for 15 s. One request for a port on which nothing listens gets 503 from another host. It has cost the
machine its memory and a synced file on its root disk. Without that request (CONTROL=1) the host comes back and keeps both.

Cause: `acquire` in crates/core/node/src/machine/actor.rs claims the orphan before anything can know that the port is closed.
"""

import os
import time

from rig import Fleet, given, now, verdict

with Fleet(linux=True) as fleet:
    fleet.start(3)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "create")
    given(fleet.sh("m", "true").returncode == 0, "no command runs")
    time.sleep(3)
    given(fleet.sh("m", "echo memory > /dev/shm/f; echo disk > ~/f; sync").returncode == 0, "write")
    owner, reply = fleet.owner("m"), None
    with fleet.frozen(owner):
        end = now() + 15
        time.sleep(4)
        if not os.environ.get("CONTROL"):
            reply = fleet.call("GET", "/", to="9999-m", via=(owner + 1) % 3)
            given(reply.status == 503, f"the request was not refused: {reply}")
        time.sleep(max(0, end - now()))
    time.sleep(4)
    kept = fleet.sh("m", "echo ran; cat /dev/shm/f ~/f").stdout.split()
    given(kept[:1] == ["ran"], "no command runs")
    verdict(kept[1:] == ["memory", "disk"], f"the request got {reply}; the machine was on h{owner}, is on h{fleet.owner('m')}, and kept {kept[1:]}")
