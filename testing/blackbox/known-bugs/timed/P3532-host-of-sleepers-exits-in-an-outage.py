"""`ride-out`: a host that has only sleepers, and gets SIGTERM in an outage of 22 s, still has them answer."""

import time

from rig import Fleet, Proxy, given, in_parallel, now, verdict
from setups import TRIGGER, in_background, small_probes, step

REFUSAL = 503, [], b"<Error><Code>SlowDown</Code></Error>"

with Fleet(host_flags=("--cache-mib", "64")) as fleet:
    proxy = Proxy()
    started = in_parallel(lambda host: fleet.start_host(host, "--zone", "abc"[host], endpoint=proxy.endpoint), range(3))
    given(all(started), "a host did not start")
    time.sleep(4)
    names = small_probes(fleet, 9, idle_timeout_ms=500)
    for name in names:
        step(fleet, "POST", "/count", to=name)
    time.sleep(5)
    owner = fleet.owner(names[0])
    names = [it for it in names if fleet.owner(it) == owner]
    proxy.rule = lambda method, path, body, send: REFUSAL
    ends_at = now() + 22
    time.sleep(1)
    if TRIGGER:
        fleet.processes[owner].terminate()
    # A request that came before the host had closed would wake its machine, and so keep the host open.
    time.sleep(9)
    calls = [in_background(fleet.call, "POST", "/count", to=it, via=(owner + 1) % 3) for it in names]
    time.sleep(ends_at - now())
    status = fleet.processes[owner].poll()
    proxy.rule = lambda method, path, body, send: send()
    refused = [it.result() for it in calls if it.result().status != 200]
    verdict(
        not refused,
        f"{len(refused)} of {len(names)} sleepers were refused, and the exit status is {status}: {refused[:1]}",
    )
