"""What needs one clock for the whole fleet, or no load: how fast news spreads, and idle hosts."""

import asyncio
import json
import os
import re
import secrets
import time

CALL_TIMEOUT_S = 2
LAG_POLL_S = 0.05
LAG_PATIENCE_S = 30


class Server:
    """One host, over kept connections."""

    def __init__(self, address):
        self.host, self.port = address.rsplit(":", 1)
        self.idle = []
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


async def time_moves(hosts, count):
    """Drains one host after another until a machine has left it, and times the news from when its
    new owner first answers for it. A second figure counts from when the old one last did."""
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
        yield {"move_lag_s": lag_s, "move_and_lag_s": lag_s and round(lag_s + handing_over_s, 3)}


async def idle_cost(hosts, seconds):
    """Each host's share of a core while nothing calls it."""

    async def cpu_s(host):
        text = await host.call("/metrics")
        return float(re.search(rb"(?m)^process_cpu_seconds_total (\S+)", text)[1])

    async def percent(host):
        before, began = await cpu_s(host), time.monotonic()
        await asyncio.sleep(seconds)
        return round(100 * (await cpu_s(host) - before) / (time.monotonic() - began), 2)

    each = await asyncio.gather(*map(percent, hosts))
    return {"percent_of_a_core": {"mean": round(sum(each) / len(each), 2), "most": max(each)}}


async def watch(addresses, creates, moves, idle_s):
    """Prints a line of JSON for each measurement."""
    hosts = [Server(address) for address in addresses]
    print(json.dumps(await read_replicas(hosts)))
    for _ in range(creates):
        print(json.dumps(await time_a_new_machine(hosts)))
    if moves:
        async for reading in time_moves(hosts, moves):
            print(json.dumps(reading))
    if idle_s:
        print(json.dumps(await idle_cost(hosts, idle_s)))
