#!/usr/bin/env python3
"""`drain`: a drain or a SIGTERM hands the host's machines over, and a rolling restart refuses no request.

The bucket carries 8 MiB/s. A machine with 200 MiB of new memory gets a request every 0.2 s, and its host gets a SIGTERM.
With CONTROL=1 it has 8 MiB.
"""
from rig import *

with Fleet(bucket_flags=("--get-ms", "10", "--put-ms", "20", "--max-mib-s", "8")) as fleet:
    fleet.start(3)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "idle_timeout_ms": 0, "memory_mib": 256}).status == 201, "no machine")
    work = {"write": [{"space": "memory", "page": 16, "count": (8 if os.environ.get("CONTROL") else 200) * 256, "seed": 1}]}
    given(fleet.call("POST", "/work", work, to="m").status == 200, "no memory")
    owner = fleet.owner("m")
    with ThreadPoolExecutor(128) as pool:
        leaving, calls = pool.submit(fleet.terminate, owner), []
        while not leaving.done():
            calls.append(pool.submit(fleet.call, "POST", "/count", to="m", via=(owner + 1) % 3))
            time.sleep(0.2)
    given(fleet.insist("POST", "/count", to="m", via=(owner + 1) % 3).status == 200, "the machine did not come back")
    refused = [call.result() for call in calls if call.result().status != 200]
    verdict(not refused, f"{len(refused)} of {len(calls)} requests were refused: {refused[:1]}")
