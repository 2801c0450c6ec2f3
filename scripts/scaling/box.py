"""A whole fleet on this computer: the reference load, and then the faults that need no network."""

import asyncio
import contextlib
import json
import os
import random
import secrets
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from . import plot, report, watch

# Below the ephemeral range, so that no outgoing connection takes the port of a host that is down.
FIRST_PORT = 22000
PATIENCE_S = 600
STILL_S = 5
MOVES_TIMED = 3
# What one core can carry at the peak, with the bucket and the generator.
MACHINES_A_CORE = 1250


class Fleet:
    def __init__(self, args, size, scratch, results):
        self.args, self.size, self.scratch, self.results = args, size, scratch, results
        ip = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
        self.bucket, *ports = (f"{ip}:{FIRST_PORT + n}" for n in range(1 + 2 * size))
        self.addresses, self.peer_addresses = ports[:size], ports[size:]
        self.processes = {}

    def spawn(self, name, *command):
        """Each process dies with this one."""
        with open(self.results / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", *map(str, command)], stdout=log, stderr=log
            )

    def kill(self, names):
        """As if their computers were lost: no child is left to tell of a host's death."""
        doomed = [self.processes.pop(name) for name in names]
        for process in doomed:
            process.send_signal(signal.SIGSTOP)
        for process in doomed:
            for children in Path(f"/proc/{process.pid}/task").glob("*/children"):
                with contextlib.suppress(OSError):
                    for child in children.read_text().split():
                        os.kill(int(child), signal.SIGKILL)
            process.kill()
        for process in doomed:
            process.wait()

    def start_wiped(self, names):
        for name in names:
            number, cache = int(name.removeprefix("host-")), self.scratch / name
            shutil.rmtree(cache, ignore_errors=True)
            self.spawn(
                *(name, self.args.binary, "host", "--name", name, "--listen", self.addresses[number]),
                *("--peer-listen", self.peer_addresses[number], "--cache", cache, "--threads", self.args.threads),
                *("--bucket", "s3://roost", "--bucket-endpoint", f"http://{self.bucket}"),
            )

    def event(self, event, hosts=()):
        print(f"{self.size} hosts: {event}", flush=True)
        with open(self.results / "events.jsonl", "a") as events:
            print(json.dumps({"at": time.time(), "event": event, "hosts": hosts}), file=events)

    async def until(self, what, is_so):
        give_up = time.monotonic() + PATIENCE_S
        while not await is_so():
            for name, process in self.processes.items():
                if process.poll() is not None:
                    raise SystemExit(f"{name} ended: see {self.results / name}.log")
            if time.monotonic() > give_up:
                raise SystemExit(f"waited {PATIENCE_S} s for {what}: see {self.results}")
            await asyncio.sleep(0.25)

    async def is_settled(self, machines=0):
        reading = await watch.read_replicas([watch.Server(address) for address in self.addresses])
        return reading["healthy"] == self.size and reading["digests"] == 1 and reading["fewest_listed"] >= machines

    async def is_still(self):
        host = watch.Server(self.addresses[0])
        before = await host.json("/v1/replica")
        await asyncio.sleep(STILL_S)
        return before == await host.json("/v1/replica")

    async def run(self):
        hosts = [f"host-{number}" for number in range(self.size)]
        self.spawn("bucket", self.args.binary, "bucket", "--listen", self.bucket, "--dir", self.scratch / "bucket", "--get-ms=25", "--put-ms=50")
        self.start_wiped(hosts)
        await self.until("the hosts to meet", self.is_settled)
        watcher = asyncio.create_task(watch.watch(self.addresses, [self.bucket], self.results / "watch.jsonl"))
        await self.start_load()
        self.event("steady")
        await asyncio.sleep(self.args.seconds)
        if self.args.fault_s:
            self.event("moves")
            await watch.time_moves(self.addresses, self.results / "watch.jsonl", MOVES_TIMED)
            await self.harm(hosts)
        self.event("audit")
        load = self.processes.pop("load")
        load.send_signal(signal.SIGUSR1)
        load_status = await asyncio.to_thread(load.wait)
        await self.until("the replicas to agree", lambda: self.is_settled(self.size * self.args.machines_per_host))
        watcher.cancel()
        self.event("idle")
        await self.until("the last rescues and moves", self.is_still)
        with open(self.results / "watch.jsonl", "a") as out:
            print(json.dumps(await watch.idle_cost(self.addresses, self.args.idle_s)), file=out)
        return load_status

    async def start_load(self):
        timeline = self.results / "load-0.jsonl"
        self.event("set-up")
        self.spawn(
            *("load", self.args.roost_test, "bench", "--addresses", ",".join(self.addresses), "--timeline", timeline, "--keep-machines"),
            *("--machines", self.size * self.args.machines_per_host, "--load", self.args.load, "--parents", 2),
            *("--warm-up-s", 0, "--seconds", 86400, "--at-once", 32 * len(os.sched_getaffinity(0))),
        )

        async def has_begun():
            return timeline.exists()

        await self.until("the load's machines", has_begun)
        self.event("warm-up")
        await asyncio.sleep(3 + 10 / self.args.load)

    async def harm(self, hosts):
        for event, doomed in (("kill-one", hosts[:1]), ("kill-a-tenth", hosts[-max(1, self.size // 10) :])):
            self.event(event, doomed)
            self.kill(doomed)
            await asyncio.sleep(self.args.fault_s)
            self.event(f"back-after-{event}")
            self.start_wiped(doomed)
            await asyncio.sleep(self.args.fault_s / 2)
        self.event("kill-all", hosts)
        self.kill(hosts)
        self.start_wiped(hosts)
        await asyncio.sleep(self.args.fault_s)


def broken(summary, size):
    """What must hold on any computer that can carry the load at all. Waits are only reported."""
    phases = {phase["event"]: phase for phase in summary["phases"]}
    steady, answers = phases["steady"], summary["answers"]
    rules = {
        "the load is served": steady.get("wakes_per_s", 0) > 0,
        "no answer is wrong": answers["wrong"] == 0,
        "only killed hosts' machines go back": not answers["went_back_from_unharmed_hosts"],
        "no healthy host loses its lease": not any(phase["leases_lost"] for phase in phases.values()),
        "nothing is refused without a fault": not any(
            name == "never" or name.startswith("refused:") for name in steady.get("waits", {})
        ),
        "every request is served in the end": not any("never" in phase.get("waits", {}) for phase in phases.values()),
        # Before the load has settled, no machine is awake for it to touch.
        "every request finds a machine": not any(
            "unplaced" in it.get("waits", {}) for event, it in phases.items() if event not in ("set-up", "warm-up")
        ),
        "no host takes over 10 s to refuse": not any("overdue:in the host" in it.get("waits", {}) for it in phases.values()),
        "every volume is read back": answers["generators_that_read_back"] == 1,
        "gossip is at most 50 kB/s a host": steady["busiest_gossip_kb_s"] <= 50,
        "a host writes at most a row a second": steady["rows_per_host_s"] <= 1,
        "a host takes at most 150 MB": steady["most_resident_mb"] <= 150,
    }
    return [f"{size} hosts: it is not so that {rule}" for rule, holds in rules.items() if not holds]


def run(args):
    for secret in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "ROOST_TOKEN", "ROOST_CLUSTER_KEY"):
        os.environ[secret] = secrets.token_hex(20)
    if not args.machines_per_host:
        room = MACHINES_A_CORE * len(os.sched_getaffinity(0)) / args.load
        args.machines_per_host = max(1, min(450, int(room / max(args.hosts))))
        print(f"{args.machines_per_host} machines on each host")
    failures = []
    for size in args.hosts:
        results = args.dir / f"{size}-hosts"
        shutil.rmtree(results, ignore_errors=True)
        results.mkdir(parents=True)
        with contextlib.ExitStack() as tidy:
            scratch = tidy.enter_context(tempfile.TemporaryDirectory(prefix="roost-scale-", dir=args.scratch))
            fleet = Fleet(args, size, Path(scratch), results)
            tidy.callback(lambda: fleet.kill(list(fleet.processes)))
            if asyncio.run(fleet.run()) != 0:
                failures.append(f"{size} hosts: the load failed: see {results}/load.log")
        summary = report.Run(results).summary()
        print(report.describe(summary))
        (args.dir / f"{size}-hosts.json").write_text(report.as_json(summary) + "\n")
        failures += broken(summary, size)
    plot.draw(args.dir)
    return "\n".join(failures) or None
