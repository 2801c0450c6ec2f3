"""`back-only-on-crash`: a host that reaches most of its peers keeps its guests, however slow the bucket is."""

import time

from rig import Fleet, Proxy, given, in_parallel, verdict
from setups import TRIGGER, step

with Fleet(host_flags=("--cache-mib", "64")) as fleet:
    ways = [Proxy(host) for host in range(5)]
    given(all(in_parallel(lambda host: fleet.start_host(host, endpoint=ways[host].endpoint), range(5))), "no fleet")
    step(fleet, "POST", "/v1/machines", {"name": "m", "memory_mib": 1, "disk_mib": 1, "idle_timeout_ms": 600_000})
    owner = fleet.owner("m")
    lost_peer, entrance = (owner + 1) % 5, (owner + 2) % 5
    time.sleep(5)
    counters = [step(fleet, "POST", "/count", to="m").json["counter"] for _ in range(3)]

    def slowly(method, path, body, send):
        if method == "PUT":
            time.sleep(1.2 if TRIGGER else 0.5)
        return send()

    for host, way in enumerate(ways):
        way.rule = (lambda *_: None) if host == owner else slowly
    with fleet.cut([owner], [lost_peer]):
        ends = time.monotonic() + 35
        while time.monotonic() < ends:
            if (reply := fleet.call("POST", "/count", to="m", via=entrance)).status == 200:
                counters.append(reply.json["counter"])
            time.sleep(0.5)
    verdict(counters == sorted(set(counters)), f"the counter went {counters[:30]}")
