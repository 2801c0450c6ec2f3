#!/usr/bin/env python3
"""`answer-in-time`: an API call answers within 10 s, unless it is moving data and making progress.

The bucket never answers a write to one machine's log. That machine is suspended, while its neighbour keeps flushing 5 MiB.
With CONTROL=1 those writes get a 500.
"""
from rig import *

with Fleet() as fleet:
    proxy = Proxy()
    given(fleet.start_host(0, endpoint=proxy.endpoint), "the host did not start")
    for name in ("vole", "mole"):
        given(fleet.insist("POST", "/v1/machines", {"name": name, "idle_timeout_ms": 0, "memory_mib": 256}).status == 201, "no machine")

    def fill(name, space, mib, seed):
        return fleet.insist("POST", "/work", {"write": [{"space": space, "page": 16, "count": mib * 256, "seed": seed}]}, to=name)

    def rule(method, path, body, send):
        if method != "PUT" or "/machines/vole/" not in path:
            return send()
        time.sleep(0 if os.environ.get("CONTROL") else 100)
        return 500, [], b""

    given(fill("vole", "memory", 16, 1).status == 200, "no memory")
    proxy.rule = rule
    with ThreadPoolExecutor(1) as pool:
        suspend, seed = pool.submit(fleet.call, "POST", "/v1/machines/vole/suspend", via=0, timeout=15), 1
        while not suspend.done():
            fill("mole", "disk", 5, seed := seed + 1)
            fleet.call("POST", "/v1/machines/mole/flush")
            time.sleep(1)
    verdict(suspend.result().seconds < 11, f"the suspend got {suspend.result()}")
