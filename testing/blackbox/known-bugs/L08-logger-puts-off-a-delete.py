#!/usr/bin/env python3
"""`hangs`: a bucket that takes none of a guest's writes puts off a restore or a delete "for no more than a minute".

The bucket refuses a volume's data, so its guest cannot sync. A program logs one line a second to the root disk, with fsync. A delete
that is repeated at once goes unanswered for far longer. With CONTROL=1 there is no such program.
"""
from rig import *

LIMIT_S = 100
with Fleet(linux=True) as fleet:
    proxy = Proxy()
    given(fleet.start_host(0, endpoint=proxy.endpoint), "h0 did not start")
    fleet.insist("POST", "/v1/volumes", {"name": "v", "size_mib": 256})
    made = fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base", "volume": "v", "idle_timeout_ms": 0})
    given(made.status == 201 and fleet.sh("m", "sync").returncode == 0, "no machine")
    if not os.environ.get("CONTROL"):
        fleet.sh("m", "setsid bash -c 'while :; do date >> ~/log; sync ~/log; sleep 1; done' > /dev/null 2>&1 < /dev/null &")
    given(fleet.sh("m", "head -c 1M /dev/urandom > /volume/file").returncode == 0, "no file")
    is_volume_data = lambda method, path, body: method == "PUT" and "/volumes/v/" in path and len(body) > 2000
    proxy.rule = lambda method, path, body, send: (503, [], b"") if is_volume_data(method, path, body) else send()
    began, statuses = now(), []
    while (reply := fleet.call("DELETE", "/v1/machines/m", timeout=began + LIMIT_S + 1 - now())).retryable and now() - began < LIMIT_S:
        statuses.append(reply.status)
    verdict(not reply.retryable, f"after {now() - began:.0f} s, its tries had got {statuses + [reply.status]}")
