"""A fleet on the rig whose hosts each have cores of their own, with its clients, and what it uses."""

import argparse
import asyncio
import collections
import contextlib
import os
import re
import shutil
import signal
import threading
import time
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar

from testing.blackbox import rig

from .client import SET_UP_S, Client, now
from .machine import PROGRAMS, Machine
from .report import Report
from .threads import ThreadTimes

GET_MS, PUT_MS, ZONES = 25, 50, 3
IMAGE_FLAGS = ("--memory-mib=1024", "--packages=git,nodejs")
# The file in which a build with those flags leaves its packages.
IMAGE_ROOT = "bookworm-minimal+git+nodejs.tar"
IDLE_S = 1
QUEUE_WAIT = re.compile(r'roost_(?P<queue>cpu|guest_queue)_wait_seconds_sum(\{class="(?P<class>\w+)"\})? (?P<seconds>.+)')
TICK_MS = 1000 / os.sysconf("SC_CLK_TCK")

T = TypeVar("T")
R = TypeVar("R")


async def each(job: Callable[[T], Awaitable[R]], items: Iterable[T], at_once: int) -> list[R]:
    places = asyncio.Semaphore(at_once)

    async def one(item: T) -> R:
        async with places:
            return await job(item)

    return await asyncio.gather(*map(one, items))


def cpu_ms(roots: Iterable[int]) -> dict[int, tuple[float, float]]:
    """The CPU time of each process, and that of all its descendants, whether or not they have ended."""
    children, own, reaped = collections.defaultdict(list), dict[int, float](), dict[int, float]()
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError, IndexError), open(f"/proc/{pid}/stat") as file:
            fields = file.read().rsplit(") ", 1)[1].split()
            own[pid], reaped[pid] = (TICK_MS * (int(fields[at]) + int(fields[at + 1])) for at in (11, 13))
            children[int(fields[1])].append(pid)

    def below(pid: int) -> float:
        return reaped[pid] + sum(own[it] + below(it) for it in children[pid])

    return {it: (own[it], below(it)) for it in roots if it in own}


class Site:
    """The hosts share three quarters of the cores. The bucket and the clients have the rest."""

    def __init__(self, args: argparse.Namespace, hosts: int, linux: bool) -> None:
        self.args, self.hosts, self.client, self.report = args, range(hosts), Client(), Report()
        cores = sorted(os.sched_getaffinity(0))
        self.cores_each = args.host_cores or len(cores) * 3 // 4 // hosts
        self.cores = self.cores_each * hosts
        if not 0 < self.cores < len(cores):
            raise SystemExit(f"{len(cores)} cores are too few for {hosts} hosts, their bucket and their clients")
        self.host_cores, others = cores[: self.cores], cores[self.cores :]
        delays, flags = (f"--get-ms={GET_MS}", f"--put-ms={PUT_MS}"), (f"--accel={args.accel}", *args.host_arg)
        self.fleet = rig.Fleet(linux, delays, flags, IMAGE_FLAGS)
        for pid in os.getpid(), self.fleet.processes["bucket"].pid:
            for thread in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), others)
        # The machines, each with an epoch, that were on a host when it crashed.
        self.crashes: set[tuple[str, int]] = set()
        # Each second: the time, and the CPU time that each host and its guests have used so far.
        self.usage: list[tuple[float, list[float]]] = []
        # Each second too: the time, and the totals of each kind of thread.
        self.thread_times: list[tuple[float, dict[tuple[str, str], float]]] = []
        threading.Thread(target=self.watch_cpu, daemon=True).start()

    def cores_of(self, host: int) -> list[int]:
        return self.host_cores[host * self.cores_each :][: self.cores_each]

    def pids(self) -> dict[int, int]:
        return {host: process.pid for host, process in self.fleet.processes.copy().items() if host != "bucket"}

    def watch_cpu(self) -> None:
        """Counts by process and not by core, so that other programs on the computer do not pass for load."""
        totals, seen, threads = [0.0 for _ in self.hosts], dict[int, float](), ThreadTimes()
        while True:
            pids = self.pids()
            used = {pid: sum(it) for pid, it in cpu_ms(pids.values()).items()}
            for host, pid in pids.items():
                totals[host] += max(0, used.get(pid, 0) - seen.get(pid, 0))
                seen[pid] = max(used.get(pid, 0), seen.get(pid, 0))
            self.usage.append((now(), totals.copy()))
            elapsed_s = now() - self.thread_times[-1][0] if self.thread_times else 0
            self.thread_times.append((now(), threads.read(pids.values(), elapsed_s)))
            time.sleep(1)

    def busy(self, start: float, end: float) -> list[float]:
        """The percentage of its cores that each host in service used."""
        (began, before), (ended, after) = (min(self.usage, key=lambda it: abs(it[0] - at)) for at in (start, end))
        return [(after[it] - before[it]) / (10 * max(ended - began, 1) * self.cores_each) for it in sorted(self.client.open)]

    def threads(self, start: float, end: float) -> dict[tuple[str, str], float]:
        """How many threads of each kind were running or waiting, on average."""
        (began, before), (ended, after) = (min(self.thread_times, key=lambda it: abs(it[0] - at)) for at in (start, end))
        return {key: (it - before.get(key, 0)) / max(ended - began, 1) for key, it in after.items()}

    def queue_waits(self) -> dict[tuple[int, str], float]:
        """The seconds that each host in service has kept work waiting, in each of its queues."""
        pages = {it: self.fleet.exchange(it, "GET", "/metrics").body.decode() for it in list(self.client.open)}
        found = ((host, QUEUE_WAIT.match(line)) for host, page in pages.items() for line in page.splitlines())
        return {(host, it["class"] or it["queue"]): float(it["seconds"]) for host, it in found if it}

    def used(self) -> collections.Counter[str]:
        """The bucket's running totals, with the CPU time of the hosts and of their guests."""
        times = cpu_ms(self.pids().values()).values()
        cpu = {"host_ms": round(sum(it[0] for it in times)), "guest_ms": round(sum(it[1] for it in times))}
        return collections.Counter(self.fleet.stats() | cpu)

    def metric(self, name: str) -> float:
        pages = (self.fleet.exchange(it, "GET", "/metrics").body.decode() for it in self.client.open)
        return sum(float(line.split()[-1]) for page in pages for line in page.splitlines() if line.startswith(name))

    def guests_mib(self, most: int) -> list[float]:
        """Each QEMU's proportional share of the computer's memory. Those past `most` are the hosts' spares."""
        sizes = []
        for pid in (it for host in self.pids().values() for it in rig.descendants(host)):
            with contextlib.suppress(OSError, IndexError):
                if Path(f"/proc/{pid}/comm").read_text().startswith("qemu"):
                    sizes.append(int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0]) / 1024)
        return sorted(sizes)[-most:]

    async def start(self, hosts: Iterable[int], *flags: str, endpoint: str | None = None) -> None:
        def start(host: int) -> None:
            pinned = ("taskset", "-c", ",".join(map(str, self.cores_of(host))))
            if not self.fleet.start_host(host, f"--zone=z{host % ZONES}", *flags, prefix=pinned, endpoint=endpoint):
                raise RuntimeError(f"host {host} did not start: {self.fleet.log(host)[-1000:]}")

        async def join(host: int) -> None:
            await asyncio.to_thread(start, host)
            self.client.admit(host)

        await asyncio.gather(*map(join, hosts))

    async def stop(self, host: int) -> None:
        """Takes a host out of the balancer, and has it hand over its machines and exit."""
        self.client.shun(host, cut=False)
        await asyncio.sleep(0.5)
        # A thread that waited for the exit would hold up an interrupted run.
        self.fleet.processes[host].terminate()
        async with asyncio.timeout(SET_UP_S):
            while self.fleet.processes[host].poll() is None:
                await asyncio.sleep(0.05)
        if status := self.fleet.terminate(host):
            self.report.faults.append(f"host {host} exited with {status}")

    async def wipe(self, host: int, *flags: str, endpoint: str | None = None) -> None:
        """Starts a host again with an empty cache."""
        await self.stop(host)
        shutil.rmtree(self.fleet.dir / f"cache-{host}")
        await self.start([host], *flags, endpoint=endpoint)

    async def listing(self) -> list[Any]:
        page = await self.client.api("GET", "machines?limit=1000")
        machines = list(page["machines"])
        while page["next"]:
            page = await self.client.api("GET", f"machines?limit=1000&after={page['next']}")
            machines += page["machines"]
        return machines

    async def crash(self, hosts: list[int], is_silent: bool) -> set[str]:
        """Kills hosts, or stops them with all that they run, so that they send no reset. It gives their machines."""
        names, listed = {f"h{it}" for it in hosts}, await self.listing()
        trees = [pid for it in hosts for pid in rig.descendants(self.fleet.processes[it].pid)]
        for host in hosts:
            self.client.shun(host, cut=True)
        if is_silent:
            rig.send_signal(trees, signal.SIGSTOP)
        else:
            await asyncio.gather(*(asyncio.to_thread(self.fleet.kill, it) for it in hosts))
        # A replica may lag, so the latest answers count too.
        latest = {it["name"]: (it["epoch"], it["host"]) for it in listed}
        for call in self.client.calls:
            if call.is_served and call.epoch >= latest[call.machine][0]:
                latest[call.machine] = call.epoch, call.host
        lost = {(name, epoch) for name, (epoch, host) in latest.items() if host in names}
        self.crashes |= lost
        return {name for name, _ in lost}

    async def started_apart(self, names: list[str], interpreters: list[str]) -> list[Machine]:
        machines = [Machine(self.client, it, self.args.heap_mb) for it in names]
        await each(lambda it: it[1].create(interpreters[it[0] % len(interpreters)]), enumerate(machines), self.cores)
        return machines

    async def forks(self, count: int) -> list[Machine]:
        """Half have a Python server, and half Node."""
        parents = await self.started_apart([f"parent-{it}" for it in range(self.args.parents)], list(PROGRAMS))
        await each(Machine.become_parent, parents, self.cores)
        return await each(lambda it: parents[it % len(parents)].fork(f"m{it}"), range(count), self.cores)

    async def until_asleep(self, machine: Machine) -> str:
        """Gives its state, which is `paused` or `asleep`."""
        async with asyncio.timeout(SET_UP_S):
            while (state := (await machine.api("GET"))["state"]) not in ("paused", "asleep"):
                await asyncio.sleep(0.2)
        return str(state)

    async def exercise(self, machines: list[Machine], kinds: Iterable[str], wakes: int) -> None:
        """Wakes each machine so many times. A first sleep saves more, and emulation translates each call's code once."""
        places = asyncio.Semaphore(2 * self.cores)

        async def one(machine: Machine) -> None:
            for round in range(wakes):
                await self.until_asleep(machine) if round else None
                async with places:
                    await machine.warm_up(kinds)
                    if not round:
                        await machine.api("PATCH", idle_timeout_ms=1000 * IDLE_S)
                await asyncio.sleep(IDLE_S if round < wakes - 1 else 0)

        await asyncio.gather(*map(one, machines))
