#!/usr/bin/env python3
"""B6: a running machine's root disk is flushed at most 60 s apart, so no crash loses a write that was answered over 60 s before it.

The bucket carries 2 MiB/s. A machine with 200 MiB of new memory is suspended. While that is being uploaded it is checkpointed,
and a write of one page to its root disk then wakes it. After 62 s its host loses its power. With CONTROL=1 there is no checkpoint.
"""
from rig import *

with Fleet(bucket_flags=("--get-ms", "10", "--put-ms", "20", "--max-mib-s", "2")) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "idle_timeout_ms": 0, "memory_mib": 256}).status == 201, "no machine")
    work = {"write": [{"space": "memory", "page": 16, "count": 200 * 256, "seed": 1}]}
    given(fleet.call("POST", "/work", work, to="m").status == 200, "no memory")
    for action in ["suspend"] if os.environ.get("CONTROL") else ["suspend", "checkpoints"]:
        threading.Thread(target=fleet.call, args=("POST", f"/v1/machines/m/{action}"), kwargs={"timeout": 200}, daemon=True).start()
        time.sleep(4)
    given(fleet.call("PUT", "/disk/0", b"A" * 4096, to="m").status == 204, "no write")
    time.sleep(62)
    fleet.kill(0, power_cut=True)
    given(fleet.start_host(1), "no second host")
    page = fleet.insist("GET", "/disk/0", to="m")
    given(page.status == 200, f"no read: {page}")
    verdict(any(page.body), f"a write that was answered 62 s before the power cut was {'kept' if any(page.body) else 'lost'}")
