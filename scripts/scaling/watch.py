"""Watches a fleet through its public interface, from one computer and so by one clock."""

import asyncio
import collections
import itertools
import json
import os
import re
import secrets
import time

METRICS_EVERY_S = 5
CALL_TIMEOUT_S = 2
LAG_POLL_S = 0.05
LAG_PATIENCE_S = 30
# Histograms are most of the text, and the generators measure waits better.
SERIES = re.compile(rb"^((?:roost|process)_\w+(?<!_seconds_bucket)(?:{.*})?) (\S+)$", re.MULTILINE)
# But only a host's own figures show whether it is slower while a newcomer copies from it.
WAITS = re.compile(rb'^roost_request_wait_seconds_bucket{wake="none",le="(0.01|0.05|\+Inf)"} (\S+)$', re.MULTILINE)
EACH_HOST = {
    "requests": "+Inf_total",
    "within_10_ms": "0.01_total",
    "within_50_ms": "0.05_total",
    "resident": "process_resident_memory_bytes",
    "cpu_s": "process_cpu_seconds_total",
    "gossip": "roost_gossip_sent_bytes_total",
    "machines": "roost_machines",
}


class Server:
    """One host or bucket, over kept connections."""

    def __init__(self, address):
        self.host, self.port = address.rsplit(":", 1)
        self.idle = []
        self.counters = {}
        self.is_healthy = False

    async def call(self, path, method="GET", body="", timeout_s=CALL_TIMEOUT_S):
        """The body of a successful answer, or None."""
        try:
            return await asyncio.wait_for(self._call(path, method, body), timeout_s)
        except (OSError, EOFError, asyncio.TimeoutError):
            self.idle.clear()
            return None

    async def _call(self, path, method, body):
        reader, writer = self.idle.pop() if self.idle else await asyncio.open_connection(self.host, self.port)
        try:
            writer.write(
                f"{method} {path} HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer {os.environ['ROOST_TOKEN']}\r\n"
                f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
            )
            head = await reader.readuntil(b"\r\n\r\n")
            length = re.search(rb"(?i)content-length: (\d+)", head)
            answer = await reader.readexactly(int(length[1]) if length else 0)
        except BaseException:
            writer.close()
            raise
        self.idle.append((reader, writer))
        return answer if head[9:10] == b"2" else None

    async def json(self, path):
        answer = await self.call(path)
        return answer and json.loads(answer)

    def rises(self, counters):
        """How far each counter has risen since the last call. One that fell was restarted."""
        before, self.counters = self.counters, counters
        if not before:
            return {}
        was = {name: before.get(name, 0) for name in counters}
        return {name: now - was[name] if now >= was[name] else now for name, now in counters.items()}


async def read_bucket(servers):
    """The first server has the leases, and is also given apart."""
    each = []
    for server, stats in zip(servers, await asyncio.gather(*(it.json("/_stats") for it in servers))):
        held = {name: stats.pop(name) for name in ("objects", "stored_bytes") if stats}
        each.append(collections.Counter(held | server.rises(stats) if stats else {}))
    return {"bucket": sum(each, collections.Counter()), "first_server": each[:1]}


async def read_replicas(hosts):
    async def read(host):
        host.is_healthy = await host.call("/healthz") is not None
        return await host.json("/v1/replica")

    replicas = [replica for replica in await asyncio.gather(*map(read, hosts)) if replica]
    return {
        "healthy": sum(host.is_healthy for host in hosts),
        "digests": len({replica["digest"] for replica in replicas}),
        "fewest_listed": min((replica["machines"] for replica in replicas), default=0),
        "most_listed": max((replica["machines"] for replica in replicas), default=0),
    }


async def read_metrics(hosts):
    """The rise of each counter over the fleet, and a few figures host by host."""
    total, each = collections.Counter(), collections.defaultdict(dict)

    async def read(number, host):
        # Spread out, or the reading would itself be a burst of load.
        await asyncio.sleep(number / len(hosts))
        text = await host.call("/metrics")
        if text:
            values = {name.decode(): float(value) for name, value in SERIES.findall(text)}
            values |= {f"{bound.decode()}_total": float(count) for bound, count in WAITS.findall(text)}
            rises = host.rises({name: value for name, value in values.items() if "_total" in name})
            total.update(rises)
            for label, name in EACH_HOST.items():
                each[label][number] = (rises if "_total" in name else values).get(name, 0)

    await asyncio.gather(*itertools.starmap(read, enumerate(hosts)))
    return {"counters": {name: rise for name, rise in total.items() if rise}, **each}


async def time_a_new_machine(hosts):
    """Seconds from a create's answer until 99% of the healthy hosts list it, or None if they never do."""
    hosts = [host for host in hosts if host.is_healthy]
    before = f"lag-{secrets.token_hex(6)}"
    name = before + "0"
    body = json.dumps({"name": name})
    if not hosts or not await secrets.choice(hosts).call("/v1/machines", "POST", body, 12):
        return None
    return {"lag_s": await time_news(hosts, time.monotonic(), before, lambda machine: machine["name"] == name)}


async def time_news(hosts, since, after, is_news):
    """Seconds until 99% of `hosts` have news in their lists, just past the name `after`. None if they never do."""

    async def lag(host):
        while (waited := time.monotonic() - since) < LAG_PATIENCE_S:
            page = await host.json(f"/v1/machines?limit=2&after={after}")
            if page and any(map(is_news, page["machines"])):
                return time.monotonic() - since
            await asyncio.sleep(max(LAG_POLL_S, waited / 5))
        return float("inf")

    lags = sorted(await asyncio.gather(*map(lag, hosts)))
    slow = lags[-1 - len(lags) // 100]
    return round(slow, 3) if slow < LAG_PATIENCE_S else None


async def time_moves(addresses, path, count):
    """Drains one host after another until a machine has left it, and times the news from when its
    new owner first answers for it. A second figure counts from when the old one last did."""
    hosts = [Server(address) for address in addresses]
    await read_replicas(hosts)
    hosts = [host for host in hosts if host.is_healthy]
    listed = (await hosts[0].json("/v1/machines?limit=1000"))["machines"]
    # A drain goes by name, so each host's first is the one to watch.
    firsts = {machine["host"]: (before["name"], machine["name"]) for before, machine in reversed(list(zip(listed, listed[1:])))}
    for owner, (before, name) in list(firsts.items())[:count]:
        entry, at, since = secrets.choice(hosts), time.time(), time.monotonic()

        def has_left(machine):
            return machine["name"] == name and machine["host"] not in (owner, None)

        await entry.call(f"/v1/hosts/{owner}/drain", "POST")
        while time.time() - at < LAG_PATIENCE_S:
            asked, machine = time.monotonic(), await entry.json(f"/v1/machines/{name}")
            if machine and has_left(machine):
                break
            since = asked if machine and machine["host"] == owner else since
            await asyncio.sleep(LAG_POLL_S / 5)
        handing_over_s, undo = time.monotonic() - since, entry.call(f"/v1/hosts/{owner}/drain", "DELETE")
        _, lag_s = await asyncio.gather(undo, time_news(hosts, time.monotonic(), before, has_left))
        with open(path, "a") as out:
            whole_s = lag_s and round(lag_s + handing_over_s, 3)
            print(json.dumps({"at": round(at, 3), "move_lag_s": lag_s, "move_and_lag_s": whole_s}), file=out)


async def idle_cost(addresses, seconds):
    """Each host's share of a core while nothing, not even a watcher, calls it."""
    hosts = [Server(address) for address in addresses]
    await read_metrics(hosts)
    began = time.time()
    await asyncio.sleep(seconds)
    elapsed = time.time() - began
    reading = await read_metrics(hosts)
    cores = [cpu_s / elapsed for cpu_s in reading["cpu_s"].values()]
    return {"at": began, "idle_cores": cores, "idle_resident": list(reading["resident"].values())}


async def watch(addresses, bucket_addresses, path):
    """Appends readings to `path` until cancelled."""
    hosts = [Server(address) for address in addresses]
    bucket = [Server(address) for address in bucket_addresses]
    with open(path, "a", buffering=1) as out:
        print(json.dumps({"at": time.time(), "addresses": addresses}), file=out)

        async def every(period_s, offset_s, read, servers):
            while True:
                await asyncio.sleep(period_s - (time.time() - offset_s) % period_s)
                at = time.time()
                if reading := await read(servers):
                    out.write(json.dumps({"at": round(at, 3), **reading}) + "\n")

        await asyncio.gather(
            every(1, 0, read_bucket, bucket),
            every(1, 0, read_replicas, hosts),
            every(METRICS_EVERY_S, 3.3, read_metrics, hosts),
            every(METRICS_EVERY_S, 0.3, time_a_new_machine, hosts),
        )
