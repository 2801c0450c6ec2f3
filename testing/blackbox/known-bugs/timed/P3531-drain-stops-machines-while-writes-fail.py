"""`ride-out`: a drained host's running machines answer while the bucket refuses writes for 22 s."""

import time

from rig import Fleet, Proxy, given, in_parallel, now, verdict
from setups import TRIGGER, in_background, small_probes, step

REFUSAL = 503, [], b"<Error><Code>SlowDown</Code></Error>"


def refusals(name):
    replies = []
    while now() < ends_at - 1:
        replies.append(fleet.call("POST", "/count", to=name, via=(owner + 1) % 3))
        time.sleep(1)
    return [it for it in replies if it.status != 200 and it.done < ends_at]


with Fleet(host_flags=("--cache-mib", "64")) as fleet:
    proxy = Proxy()
    started = in_parallel(lambda host: fleet.start_host(host, "--zone", "abc"[host], endpoint=proxy.endpoint), range(3))
    given(all(started), "a host did not start")
    time.sleep(4)
    names = small_probes(fleet, 9, idle_timeout_ms=0)
    for name in names:
        step(fleet, "POST", "/count", to=name)
    time.sleep(5)
    owner = fleet.owner(names[0])
    names = [it for it in names if fleet.owner(it) == owner]
    proxy.rule = lambda method, path, body, send: send() if method in ("GET", "HEAD") else REFUSAL
    ends_at = now() + 22
    time.sleep(1)
    if TRIGGER:
        in_background(fleet.cli, "drain", f"h{owner}", via=owner)
    time.sleep(3)
    clients = [in_background(refusals, it) for it in names]
    time.sleep(ends_at - now())
    proxy.rule = lambda method, path, body, send: send()
    refused = [it.result()[0] for it in clients if it.result()]
    verdict(not refused, f"{len(refused)} of {len(names)} machines were refused: {refused[:1]}")
