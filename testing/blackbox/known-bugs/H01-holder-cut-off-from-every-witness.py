#!/usr/bin/env python3
"""`back-only-on-crash`: state never goes back because a host is busy, or because of a partition between hosts.

In the middle of a large suspend, one host's link to the bucket drops to 1.5 MiB a second, which its witnesses would wait out.
Just then it is also cut off from all of them. Nobody hears that it lives, so one of them
ends the lease, and another machine there loses its memory. With the argument `control`, no host is cut off.
"""
from rig import *

with Fleet(bucket_flags=("--get-ms", "25", "--put-ms", "50")) as fleet:
    proxy, link, free_at, quick_bytes = Proxy(), threading.Lock(), 0, 40 << 20

    def in_turn(method, path, body, send):
        global free_at, quick_bytes
        with link:
            quick_bytes -= len(body)
            free_at = through_at = max(free_at, now()) + (len(body) / (1536 << 10) if quick_bytes < 0 else 0)
        time.sleep(max(0, through_at - now()))
        return send()

    proxy.rule = in_turn
    given(fleet.start_host(0, endpoint=proxy.endpoint), "h0 did not start")
    for name in ("big", "neighbour"):
        made = fleet.insist("POST", "/v1/machines", {"name": name, "idle_timeout_ms": 0, "memory_mib": 1024})
        given(made.status == 201, "no machine")
    given(all(in_parallel(fleet.start_host, [1, 2, 3, 4])), "a host did not start")
    before = fleet.insist("POST", "/count", to="neighbour", via=4)
    work = {"write": [{"space": "memory", "page": 16, "count": 200 * 256, "seed": 1}]}
    given(fleet.insist("POST", "/work", work, to="big").host == before.host == "h0", "h0 does not have the machines")
    time.sleep(3)

    threading.Thread(target=fleet.call, args=("POST", "/v1/machines/big/suspend"), kwargs={"via": 0, "timeout": 60}, daemon=True).start()
    given(until(lambda: quick_bytes < 0, 20), "the link did not turn narrow")
    began = now()
    with contextlib.nullcontext() if "control" in sys.argv else fleet.cut([0], [1, 2, 3, 4]):
        while now() < began + 45:
            for reply in in_parallel(lambda via: fleet.call("GET", "/", to="neighbour", via=via), [1, 4]):
                if reply.status == 200 and reply.json["boot_id"] != before.json["boot_id"]:
                    verdict(False, f"{reply.done - began:.0f} s into another machine's suspend, the neighbour booted on {reply.host}")
            time.sleep(0.3)
    verdict(True, "the neighbour kept its memory")
