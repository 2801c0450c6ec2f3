"""`ride-out`: machines answer through a short outage of the bucket, also if a host has joined just before it."""

import time

from rig import Fleet, given, in_parallel, now, verdict
from setups import TRIGGER, ask, small_probes, start_in_zone, step

with Fleet(host_flags=("--cache-mib", "64")) as fleet:
    in_parallel(lambda host: start_in_zone(fleet, host), range(6))
    time.sleep(5)
    names = small_probes(fleet, 72, idle_timeout_ms=500)
    time.sleep(10)
    in_parallel(lambda name: step(fleet, "POST", "/count", to=name), names, 8)
    time.sleep(4)
    if TRIGGER:
        start_in_zone(fleet, 6)
    time.sleep(2)
    given(6 not in in_parallel(fleet.owner, names, 16), "a machine moved before the outage")
    began = now()
    with fleet.frozen("bucket"):
        time.sleep(16)
        refused = [it for it in in_parallel(lambda name: ask(fleet, "/", name, via=0), names, 72) if it.status != 200]
        given(now() - began < 30, "the outage outlasted the ride-out")
    verdict(not refused, f"{len(refused)} of {len(names)} machines were refused: {refused[:1]}")
