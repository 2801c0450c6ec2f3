"""`ride-out`, `drain`: running machines answer through a short outage, also if their host is told to leave in it."""

import time

from rig import Fleet, given, in_parallel, verdict
from setups import TRIGGER, ask, small_probes, start_in_zone, step

with Fleet(host_flags=("--cache-mib", "64")) as fleet:
    in_parallel(lambda host: start_in_zone(fleet, host), range(3))
    time.sleep(5)
    owners = {it: step(fleet, "POST", "/count", to=it).host for it in small_probes(fleet, 12, idle_timeout_ms=0)}
    leaver = fleet.owner("p000")
    time.sleep(5)
    with fleet.frozen("bucket"):
        time.sleep(4)
        if TRIGGER:
            fleet.processes[leaver].terminate()
        time.sleep(8)
        replies = in_parallel(lambda name: ask(fleet, "/", name, via=(leaver + 1) % 3), owners)
    refused = [owner for owner, reply in zip(owners.values(), replies, strict=True) if reply.status != 200]
    given(set(refused) <= {f"h{leaver}"}, "the other hosts did not ride the outage out")
    verdict(not refused, f"{len(refused)} running machines of the host that was to leave were refused")
