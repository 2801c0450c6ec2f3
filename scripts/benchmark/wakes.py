"""Loads on one host that time wakes of each depth, and weigh the sleeps that follow."""

import asyncio
import collections
import random
from collections.abc import Awaitable, Callable, Iterable, Sequence
from typing import Any, TypeVar

from testing.blackbox import rig

from .bare import Bare
from .client import now
from .clients import compare_clients
from .fleet import IDLE_S, Site, each
from .machine import PROJECT, Machine
from .record import Call, between, true_wakes, unserved, waits
from .report import P99_SAMPLES, ratio

# The reference cycle is a wake, nine more requests and a sleep.
CYCLE_REQUESTS, GAP_S = 10, 0.1
# So many machines are timed where they have to go one at a time.
SAMPLED = 16
AGENT_KINDS = ("read", "edit", "command", "tool")
# What a noisy neighbour does again and again, on each of its processors.
NEIGHBOURS = {
    "spins": ":",
    "disk": "dd if=/dev/urandom of=/var/tmp/$it bs=1M count=8 oflag=direct conv=notrunc",
    "memory": "dd if=/dev/urandom of=/dev/shm/$it bs=1M count=$((400 / $(nproc))) conv=notrunc",
}

T = TypeVar("T")


async def repeat(job: Callable[[T], Awaitable[object]], items: Iterable[T], seconds: float) -> None:
    """Repeats `job` on all the items at once, out of step with each other."""
    deadline = now() + seconds

    async def one(item: T) -> None:
        await asyncio.sleep(random.uniform(0, min(3, seconds / 2)))
        while now() < deadline:
            await job(item)

    await asyncio.gather(*map(one, items))


async def on_one_host(site: Site, kinds: Sequence[str]) -> list[Machine]:
    await site.start([0])
    names = [f"m{it}" for it in range(site.args.machines or 2 * site.cores)]
    site.report.say(f"{len(names)} machines that were started apart, with Python heaps of {site.args.heap_mb} MB.")
    machines = await site.started_apart(names, ["python3"])
    if "tool" in kinds:
        await each(Machine.make_repository, machines, site.cores)
    await site.exercise(machines, kinds, wakes=3)
    return machines


async def wake(site: Site, machine: Machine, kind: str, depth: str) -> Call:
    """Makes a call to a machine that is known to sleep. The run is void if the answer names another depth."""
    call = await machine.call(kind)
    if call.wake != depth:
        site.report.faults.append(f"{machine.name}: a wake that had to be {depth} was {call.wake or 'unserved'}")
    return call


class Meter:
    """What the bucket and the host use from one moment when all machines sleep to another, less what they use idle."""

    def __init__(self, site: Site, machines: list[Machine]) -> None:
        self.site, self.machines = site, machines
        self.idle = collections.defaultdict[str, float](float)

    async def start(self) -> None:
        await each(self.site.until_asleep, self.machines, len(self.machines))
        self.began, self.before = now(), self.site.used()

    def since(self) -> dict[str, float]:
        used, seconds = self.site.used(), now() - self.began
        return {name: used[name] - self.before[name] - self.idle[name] * seconds for name in used}

    async def calibrate(self) -> None:
        await self.start()
        # Compaction and deletes follow the last sleeps.
        await asyncio.sleep(3)
        await self.start()
        await asyncio.sleep(5)
        self.idle.update({name: used / (now() - self.began) for name, used in self.since().items()})

    async def add(self, count: int) -> None:
        await each(self.site.until_asleep, self.machines, len(self.machines))
        used, add = self.since(), self.site.report.add
        add("writes", ratio(used["puts"], count), "", count, main=True)
        add("uploaded", ratio(used["bytes_in"] / 1024, count), "KiB", count, main=True)
        add("reads", ratio(used["gets"], count), "", count)
        add("host's CPU", ratio(used["host_ms"], count), "ms", count, main=True)
        add("guest's CPU", ratio(used["guest_ms"], count), "ms", count)


async def cycles(site: Site, machines: list[Machine], bares: list[Bare]) -> None:
    found, meter = collections.defaultdict[str, list[float]](list), Meter(site, machines)

    async def cycle(machine: Machine | Bare) -> None:
        if isinstance(machine, Bare):
            await machine.order("stop")
        await asyncio.sleep(random.uniform(0.1, 1))
        is_bare = isinstance(machine, Bare)
        first = machine.call("hot") if isinstance(machine, Bare) else wake(site, machine, "request", "hot")
        found[f"{'bare ' * is_bare}hot"].append((await first).wait_ms)
        for _ in range(CYCLE_REQUESTS - 1):
            await asyncio.sleep(GAP_S)
            call = await (machine.call() if isinstance(machine, Bare) else machine.call("request"))
            found[f"{'bare ' * is_bare}awake"] += [call.wait_ms] * (call.wake == "none")
        await asyncio.sleep(IDLE_S)
        if isinstance(machine, Machine):
            await site.until_asleep(machine)

    await meter.calibrate()
    await meter.start()
    guests: list[Machine | Bare] = [*machines, *bares]
    await repeat(cycle, guests, site.args.seconds or max(60, 3.3 * P99_SAMPLES / len(machines)))
    for depth in "awake", "hot":
        site.report.begin(depth)
        site.report.spread("", found[depth], main=(50, 99))
        site.report.spread("QEMU alone", found[f"bare {depth}"], main=(50,))
        site.report.compare("over QEMU alone", found[depth], found[f"bare {depth}"])
    site.report.begin("a cycle of ten requests and a sleep")
    await meter.add(len(found["hot"]))
    site.report.spread("a paused guest", site.guests_mib(len(machines)), "MiB", main=(50,))


async def by_sdk(site: Site, machines: list[Machine]) -> None:
    from e2b import Sandbox

    url, found = f"http://{rig.Fleet.ip(0)}:{rig.PORT}", collections.defaultdict[str, list[float]](list)

    async def command(machine: Machine, sandbox: Any, times: list[float]) -> None:
        began = now()
        result = await asyncio.to_thread(sandbox.commands.run, f"sha256sum {PROJECT}/module_1.py")
        times.append(1000 * (now() - began))
        if result.stdout[:64] != machine.checksums["module_1.py"]:
            site.report.faults.append(f"{machine.name}: a command through the SDK gave {result.stdout!r}")

    async def connect(machine: Machine) -> tuple[Machine, Any]:
        # A sandbox stays awake until its timeout, whatever its idle timeout.
        options: dict[str, Any] = {"timeout": 1, "api_key": rig.TOKEN, "api_url": url, "sandbox_url": url}
        sandbox = await asyncio.to_thread(lambda: Sandbox.connect(machine.name, **options))
        # An emulated guest's first login shell has to be translated.
        await command(machine, sandbox, [])
        return machine, sandbox

    sandboxes, thaws = await each(connect, machines[:SAMPLED], site.cores), 'roost_request_wait_seconds_count{wake="hot"'
    before = site.metric(thaws)
    for machine, sandbox in sandboxes * 3:
        await site.until_asleep(machine)
        await command(machine, sandbox, found["hot"])
        await asyncio.sleep(GAP_S)
        await command(machine, sandbox, found["awake"])
    if (counted := site.metric(thaws) - before) != len(found["hot"]):
        site.report.faults.append(f"the host counted {counted:.0f} thaws for {len(found['hot'])} wakes through the SDK")
    site.report.begin("a command through E2B's SDK")
    site.report.spread("hot", found["hot"], main=(50,))
    site.report.spread("awake", found["awake"], main=(50,))
    site.report.compare("hot over awake", found["hot"], found["awake"])


async def warm(site: Site, machines: list[Machine], bares: list[Bare]) -> None:
    ours, theirs = [], []
    for machine in machines[:SAMPLED] * 2:
        bare = random.choice(bares)
        await asyncio.gather(machine.api("POST", "/suspend"), bare.save())
        ours.append(await wake(site, machine, "request", "warm"))
        theirs.append(await bare.call("warm"))
    site.report.begin("warm")
    site.report.spread("", waits(ours), main=(50,))
    site.report.spread("QEMU alone", waits(theirs), main=(50,))
    site.report.compare("over QEMU alone", waits(ours), waits(theirs))


async def cold(site: Site, machines: list[Machine]) -> None:
    await each(lambda it: it.api("POST", "/suspend"), machines, site.cores)
    await site.wipe(0)
    found, meter = collections.defaultdict[str, list[float]](list), Meter(site, machines)
    await meter.calibrate()
    for machine in machines[:SAMPLED]:
        await meter.start()
        found["wait"].append((await wake(site, machine, "request", "cold")).wait_ms)
        await site.until_asleep(machine)
        for name, used in meter.since().items():
            found[name].append(used)
    site.report.begin("cold")
    site.report.spread("", found["wait"], main=(50,))
    site.report.spread("read until it sleeps", [it / 2**20 for it in found["bytes_out"]], "MiB", main=(50,))
    site.report.spread("reads", found["gets"], "")
    site.report.spread("host's CPU", found["host_ms"], main=(50,))


async def wakes(site: Site) -> None:
    """Requests to machines that are awake, hot, warm and cold, beside QEMU alone, and commands through E2B's SDK."""
    bares = [Bare(site, it) for it in range(max(2, site.cores // 4))]
    machines, _ = await asyncio.gather(on_one_host(site, ["request"]), each(Bare.boot, bares, len(bares)))
    for bare in bares * 3:
        await bare.call()
    await cycles(site, machines, bares)
    await by_sdk(site, machines)
    await warm(site, machines, bares)
    await cold(site, machines)


async def tools(site: Site) -> None:
    """An agent's reads, edits, commands and tool calls, as wakes and awake, with what each wake's sleep writes."""
    machines = await on_one_host(site, AGENT_KINDS)
    # These calls are to be timed, and not the wait for a core.
    meter, cores = Meter(site, machines), asyncio.Semaphore(max(1, site.cores // 2))
    await meter.calibrate()

    async def measure(kind: str, seconds: float) -> None:
        woken, awake = list[Call](), list[Call]()

        async def as_wake(machine: Machine) -> None:
            await site.until_asleep(machine)
            async with cores:
                woken.append(await wake(site, machine, kind, "hot"))
            await asyncio.sleep(IDLE_S)

        async def while_awake(machine: Machine) -> None:
            async with cores:
                for _ in range(2 if kind == "tool" else CYCLE_REQUESTS):
                    if (call := await machine.call(kind)).wake == "none":
                        awake.append(call)

        await meter.start()
        await repeat(as_wake, machines, seconds)
        site.report.begin(kind)
        site.report.spread("hot", waits(woken), main=(50, 99))
        await meter.add(len(woken))
        await repeat(while_awake, machines, seconds / 4)
        site.report.spread("awake", waits(awake), main=(50, 99))
        site.report.compare("hot over awake", waits(woken), waits(awake), 99)

    for kind in AGENT_KINDS:
        await measure(kind, site.args.seconds or (20 if kind == "tool" else max(30, 1.6 * P99_SAMPLES / len(machines))))
    await compare_clients(site, machines[:SAMPLED], (site.args.seconds or 60) / 3)


async def clients(site: Site) -> None:
    """The last part of `tools` alone: commands and files as wakes, through `roost`, the API and Roost's SDKs."""
    await compare_clients(site, await on_one_host(site, ["read"]), site.args.seconds or 20)


async def sleeps(site: Site) -> None:
    """The waits of requests that meet a sleep, after little or much has changed, and the writes of idle machines."""
    machines, seconds = await on_one_host(site, ["read"]), site.args.seconds or 60
    cores = asyncio.Semaphore(max(1, site.cores // 2))

    async def measure(changed_mib: int, window_s: float) -> None:
        calls = []

        async def meet(machine: Machine) -> None:
            async with cores:
                await site.client.insist(machine.shell(f"head -c {changed_mib}M /dev/urandom >/dev/shm/changed"))
                await asyncio.sleep(IDLE_S + random.uniform(0, window_s))
                calls.append(await machine.call("read"))

        await repeat(meet, machines, seconds)
        site.report.begin(f"a read within {window_s * 1000:.0f} ms of the idle timeout, with {changed_mib} MiB changed")
        site.report.spread("", waits(calls), main=(50, 90))
        site.report.add("slowest", max(waits(calls), default=None), "ms", len(calls), main=True)

    await measure(0, 0.06)
    meter = Meter(site, machines)
    await meter.calibrate()
    await each(lambda it: it.api("PATCH", idle_timeout_ms=0), machines, site.cores)
    await each(lambda it: it.call("read"), machines, site.cores)
    meter.began, meter.before = now(), site.used()
    await asyncio.sleep(2 * seconds)
    site.report.begin("a machine that is awake and idle")
    site.report.add("writes", meter.since()["puts"] * 30 / seconds / len(machines), "/min", len(machines), main=True)
    await each(lambda it: it.api("PATCH", idle_timeout_ms=1000 * IDLE_S), machines, site.cores)
    await measure(200, 0.3)


async def creates(site: Site) -> None:
    """From a create to a first command's answer, at the image's size and at another."""
    await site.start([0])
    for what, settings in ("the image's size", {}), ("another size", {"memory_mib": 768}):
        times = []
        for number in range(site.args.machines or SAMPLED):
            machine, began = Machine(site.client, f"m{len(settings)}-{number}", 0), now()
            await site.client.api("POST", "machines", name=machine.name, image="base", **settings)
            if (name := await site.client.insist(machine.shell("cat /proc/sys/kernel/hostname"))) != f"{machine.name}\n":
                site.report.faults.append(f"{machine.name} called itself {name!r}")
            times.append(1000 * (now() - began))
            await machine.api("DELETE")
            # The host prepares its next guest meanwhile.
            await asyncio.sleep(1)
        site.report.begin(f"a create of {what}")
        site.report.spread("", times, main=(50, 90))


async def density(site: Site) -> None:
    """One host with --machines forks (450), which are asked evenly, 17 times a second."""
    await site.start([0], "--slots=100000")
    machines, rate = await site.forks(site.args.machines or 450), site.args.rate or 17
    site.report.say(f"{len(machines)} forks of {site.args.parents} parents, with heaps of {site.args.heap_mb} MB.")
    await site.exercise(machines, ["request"], wakes=5)
    began, seconds = now(), site.args.seconds or 1.2 * P99_SAMPLES / rate
    await site.client.offer(lambda: rate * (now() < began + seconds), lambda due: random.choice(machines).call("request", due))
    await site.client.finish()
    calls, woken = (between(it, began, now()) for it in (site.client.calls, true_wakes(site.client.calls, IDLE_S)))
    site.report.begin(f"{len(machines)} machines")
    site.report.add("unserved", unserved(calls), "", len(calls), main=True)
    site.report.spread("", waits(calls), main=(50, 99))
    site.report.add("wakes", ratio(100 * len(woken), len(calls)), "%", len(calls), main=True)
    site.report.add("hot among them", ratio(100 * sum(it.wake == "hot" for it in woken), len(woken)), "%", len(woken), True)
    site.report.spread("a guest", site.guests_mib(len(machines)), "MiB", main=(50,))
    site.report.add("the host's own memory", site.metric("process_resident_memory_bytes") / 2**20, "MiB", 1, main=True)


async def neighbours(site: Site) -> None:
    """A machine that is awake and one that is paused, alone and beside a neighbour that takes all it can."""
    site.args.machines = 2
    (awake, paused), found = await on_one_host(site, ["request"]), dict[str, list[Call]]()
    await awake.api("PATCH", idle_timeout_ms=0)
    await paused.api("PATCH", idle_timeout_ms=100)

    async def ask(machine: Machine) -> None:
        await (site.until_asleep(machine) if machine is paused else asyncio.sleep(0.01))
        await machine.call("request")

    for name, script in ({"none": ""} | NEIGHBOURS).items():
        if script:
            noisy, cpus = Machine(site.client, name, 0), min(32, 4 * site.cores)
            await site.client.api("POST", "machines", name=name, image="base", idle_timeout_ms=0, cpus=cpus)
            await site.client.insist(noisy.shell(f"for it in $(seq {cpus}); do while :; do {script}; done &>/dev/null & done"))
        began = now()
        await repeat(ask, [awake, paused], site.args.seconds or 90)
        site.report.begin(f"neighbour: {name}")
        for what, machine in ("awake", awake), ("woken", paused):
            calls = [it for it in between(site.client.calls, began, now()) if it.machine == machine.name]
            usual = found.setdefault(what, calls)
            site.report.spread(what, waits(calls), main=(50, 99))
            site.report.compare(f"{what} over the usual", waits(calls), waits(usual), 99 if machine is awake else 50)
        if script:
            await noisy.api("DELETE", "?force=true")
