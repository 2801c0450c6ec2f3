"""Loads of probes: a bucket that throttles, more creates than a host can make, and hosts that return empty."""

import asyncio
import itertools
import json
import os
import random
from collections.abc import Callable, Coroutine
from typing import Any

from testing.blackbox import rig

from .client import SET_UP_S, Request, now
from .fleet import Site, each
from .machine import sha256
from .record import Call, goodput, unserved, waits
from .report import P99_SAMPLES

PAGE, FIRST_PAGE, WORKING_SET = 4096, 16, 64
SLOW_DOWN = 503, list[tuple[str, str]](), b"<Error><Code>SlowDown</Code></Error>"
SLOTS, AT_ONCE = "--slots=1000000", 64


async def write(site: Site, name: str, place: str, pages: int, due: float | None = None) -> Call:
    data = os.urandom(pages * PAGE)
    call = Call(name, "edit", due or now(), {"file": place, "expected": sha256(data)})
    site.client.calls.append(call)
    return await site.client.send(call, Request("PUT", f"/{place}", data, name, "application/octet-stream", len))


async def read(site: Site, name: str, place: str, pages: int, due: float | None = None, retries: bool = True) -> Call:
    call = Call(name, "read", due or now(), {"file": place, "expected": sha256(bytes(pages * PAGE))})
    site.client.calls.append(call)
    request = Request("GET", f"/{place}?count={pages}", address=name, parse=sha256)
    return await site.client.send(call, request, retries=retries)


async def offer(site: Site, rate: float, count: int, job: Callable[[int, float], Coroutine[Any, Any, Call]]) -> list[Call]:
    """Makes so many calls in an open loop, and gives them once all have ended."""
    calls, started = [], list[float]()

    async def one(number: int, due: float) -> None:
        calls.append(await job(number, due))

    def start(due: float) -> Coroutine[Any, Any, None]:
        started.append(due)
        return one(len(started) - 1, due)

    await site.client.offer(lambda: rate * (len(started) < count), start)
    await site.client.finish()
    return calls


async def sleepers(site: Site, count: int, idle_ms: int) -> list[str]:
    """Probes that are asleep, each with a working set that its host has seen it read."""

    async def make(name: str) -> str:
        await site.client.api("POST", "machines", name=name, idle_timeout_ms=idle_ms)
        for step in write, read:
            await step(site, name, f"memory/{FIRST_PAGE}", WORKING_SET)
            await site.client.api("POST", f"machines/{name}/suspend")
        return name

    return await each(make, [f"sleeper{it}" for it in range(count)], AT_ONCE)


def add_pair(site: Site, section: str, usual: list[Call], calls: list[Call]) -> None:
    site.report.begin(section)
    site.report.spread("usual", waits(usual), main=(50, 99))
    site.report.spread("throttled", waits(calls), main=(50, 99))
    site.report.compare("over the usual", waits(calls), waits(usual), 99)
    site.report.add("failed at first", sum(it.tries > 1 or not it.is_served for it in calls), "", len(calls), main=True)
    site.report.add("unserved", unserved(calls), "", len(calls), main=True)


async def throttle(site: Site) -> None:
    """Volume writes while one other volume's get SlowDown, and cold wakes while 5% of all calls do."""
    proxy, rate, count = rig.Proxy(), site.args.rate or 40, site.args.machines or P99_SAMPLES
    await site.start([0], SLOTS, endpoint=proxy.endpoint)
    names = await sleepers(site, count, idle_ms=1000)

    async def cold_wakes(refused_share: float) -> list[Call]:
        await each(lambda it: site.client.api("POST", f"machines/{it}/suspend"), names, AT_ONCE)
        await site.wipe(0, SLOTS, endpoint=proxy.endpoint)
        await each(lambda it: site.client.api("GET", f"machines/{it}"), names, AT_ONCE)
        proxy.rule = lambda method, path, body, send: SLOW_DOWN if random.random() < refused_share else send()
        calls = await offer(site, rate, count, lambda it, due: read(site, names[it], f"memory/{FIRST_PAGE}", WORKING_SET, due))
        proxy.rule = lambda method, path, body, send: send()
        # A try that was refused may have begun the wake.
        others = (it for it in calls if it.is_served and it.tries == 1 and it.wake != "cold")
        site.report.faults += [f"{it.machine}: a wake that had to be cold was {it.wake}" for it in others]
        return calls

    add_pair(site, "cold wakes, with 5% of calls refused", await cold_wakes(0), await cold_wakes(0.05))
    await site.wipe(0, SLOTS, endpoint=proxy.endpoint)
    writers, pages = [f"writer{it}" for it in range(20)], itertools.count()
    for name in *writers, "throttled":
        await site.client.api("POST", "volumes", name=name, size_mib=2 * count * PAGE // 2**20 + 1)
        await site.client.api("POST", "machines", name=name, volume=name, idle_timeout_ms=0)
        await read(site, name, "volume/0", 1)

    async def writes() -> list[Call]:
        return await offer(site, rate, count, lambda it, due: write(site, writers[it % 20], f"volume/{next(pages)}", 1, due))

    async def keep_writing() -> None:
        while True:
            await write(site, "throttled", "volume/0", 1)

    usual = await writes()
    proxy.rule = lambda method, path, body, send: SLOW_DOWN if method == "PUT" and "/throttled/" in path else send()
    writing = asyncio.create_task(keep_writing())
    calls = await writes()
    writing.cancel()
    proxy.rule = lambda method, path, body, send: send()
    add_pair(site, "volume writes, beside a throttled volume", usual, calls)
    await each(lambda it: read(site, it.machine, it.asked["file"], 1), [it for it in usual + calls if it.is_served], AT_ONCE)


async def flood(site: Site) -> None:
    """A host with one core gets five times the creates that it can make, beside wakes. Nothing is retried."""
    await site.start([0], SLOTS)
    names, numbers, made = await sleepers(site, 40, idle_ms=50), itertools.count(), list[Call]()

    async def create(_: int, due: float) -> Call:
        name = f"made{next(numbers)}"
        request = Request("POST", "/v1/machines", json.dumps({"name": name}).encode())
        made.append(await site.client.send(Call(name, "create", due), request, retries=False))
        return made[-1]

    async def at(rate: float, seconds: float) -> tuple[float, list[Call]]:
        """The first third of the time is left out, since queues are then still filling."""
        began = now()
        calls = await offer(site, rate, round(rate * seconds), create)
        return goodput(calls, began + seconds / 3, began + seconds), calls

    rate, best, samples = 200.0, 0.0, 0
    while best >= 0.9 * rate / 1.5 or not best:
        done, calls = await at(rate, 4)
        print(f"{rate:.0f} creates a second were offered, and {done:.0f} made", flush=True)
        (best, samples), rate = max((best, samples), (max(done, 1), len(calls))), rate * 1.5
    seconds = site.args.seconds or 15
    waking = offer(site, 10, 10 * seconds, lambda it, due: read(site, names[it % 40], f"memory/{FIRST_PAGE}", WORKING_SET, due, False))
    (done, calls), woken = await asyncio.gather(at(5 * best, seconds), waking)
    site.report.begin("a flood of creates")
    site.report.add("best", best, "/s", samples, main=True)
    site.report.add("offered", len(calls) / (max(it.began for it in calls) - min(it.due for it in calls)), "/s", len(calls), True)
    site.report.add("made", done, "/s", len(calls), main=True)
    site.report.add("made over the best", 100 * done / best, "%", len(calls), main=True)
    site.report.add("wakes refused", unserved(woken), "", len(woken), main=True)
    site.report.spread("wakes that were served", waits(it for it in woken if it.is_served))
    listed = {it["name"] for it in await site.listing()}
    wrong = (it for it in made if not it.doubts and it.is_served != (it.machine in listed))
    site.report.faults += [f"the list of machines disagrees with the {it.status} for {it.machine}" for it in wrong]


async def wipe(site: Site) -> None:
    """Among --machines sleeping probes (20,000), one of three hosts returns empty, and then all do at once."""
    await site.start(site.hosts, SLOTS)
    names = [f"m{it}" for it in range(site.args.machines or 20_000)]
    await each(lambda it: site.client.api("POST", "machines", name=it), names, AT_ONCE * len(site.hosts))

    async def until_whole() -> None:
        async with asyncio.timeout(SET_UP_S):
            while any(site.fleet.call("GET", "/v1/replica", via=it).json["machines"] != len(names) for it in site.hosts):
                await asyncio.sleep(0.1)

    await until_whole()
    for what, hosts in ("one host returns empty", [0]), ("all hosts return empty", list(site.hosts)):
        for host in hosts:
            site.client.shun(host, cut=True)
            site.fleet.kill(host, power_cut=True)
        began = now()
        await site.start(hosts, SLOTS)
        site.report.begin(what)
        site.report.add("ready", now() - began, "s", 1, main=True)
        await until_whole()
        site.report.add("whole replicas", now() - began, "s", 1, main=True)
        calls = await each(lambda it: read(site, it, f"memory/{FIRST_PAGE}", 1), random.sample(names, min(200, len(names))), 8)
        site.report.spread("a first request", waits(calls), main=(50, 90))
