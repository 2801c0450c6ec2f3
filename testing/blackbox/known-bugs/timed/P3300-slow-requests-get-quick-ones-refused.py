"""`x-backlog`: a burst that the guest can serve in time is served, whether its slow requests come last or first."""

import time

from rig import Fleet, given, verdict
from setups import ask, in_background, linux_server

SLOW, QUICK = ["/spin/80"] * 40, ["/"] * 130


def burst(paths):
    calls = []
    for path in paths:
        calls.append(in_background(ask, fleet, path))
        time.sleep(0.003)
    return [it.result() for it in calls]


with Fleet(linux=True) as fleet:
    linux_server(fleet)
    burst(QUICK)
    given(all(it.status == 200 and it.seconds < 8 for it in burst(QUICK + SLOW)), "the guest is too slow for the burst")
    refused = [it for it in burst(SLOW + QUICK) if it.status == 503 and it.seconds < 6]
    verdict(not refused, f"with the slow requests first, {len(refused)} were refused early: {refused[:1]}")
