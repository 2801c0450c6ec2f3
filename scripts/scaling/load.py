"""The role of a computer with a generator, which is also the load balancer in front of the hosts.

The generator writes its timeline to the scratch directory. This adds it up as it grows: the waits
for each window of each phase, and a few figures for each second.
"""

import collections
import json
import math
import os
import random
import re
import signal
import subprocess
import threading
import time
import zlib

from . import attached, notices, processes
from .fleet import get, urls
from .processes import Program
from .role import PATIENCE_S, Role, sleep_until

# The wakes that need nothing from the bucket. The load's probes do not pause, so none of theirs is hot.
CACHED = ("hot", "warm")
SERVED = ("none", "none+volume", "volume", *CACHED, "cold", "boot", "moved", "theirs")
STRANDED = ("stranded", "stranded wake")
UNSERVED = ("never", "theirs never", "burst:never", *STRANDED)
# Of each kind of trouble, a sample of so many traces is kept for each phase.
TRACES = 8
# Each machine's first wrong verdict is kept whole, until they take so much room when compressed.
EVIDENCE_BYTES = 300_000
# The image that the generator expects its Linux servers to run in.
IMAGE = "reference-load"
ATTACHED_COMMANDS = 8
# A computer is sound while its hypervisor withholds less than this percentage of its time.
LITTLE_WITHHELD = 5
# Wakes that take longer are counted by the computers that they met.
SLOW_WAKE_MS = 500
WRITTEN_AT = re.compile(rb'"at":(\d+)')


def percentile(waits, share):
    """In milliseconds, of a count of each wait in microseconds. None if there are none."""
    wanted, seen = share * sum(waits.values()), 0
    for micros in sorted(waits):
        if (seen := seen + waits[micros]) >= wanted:
            return micros / 1e3
    return None


class Load(Role):
    # A request that entered at a host as it was lost would measure only its client's timeout.
    LEAD_S = 2

    def up(self):
        self.generator = Program(self.scratch, "generator")
        self.programs, self.out_of_service = [self.generator], set()
        self.timeline = self.scratch / "timeline.jsonl"
        if not self.generator.remembered():
            addresses = self.fleet.addresses()
            self.wait_for("the hosts", lambda: all(self.pool.map(is_healthy, addresses)))
            if self.args.guest != "probe":
                self.build_image()
            self.generator.start(self.command())
        if not self.phases:
            return
        self.wait_for("the load", lambda: self.timeline.exists() or not self.generator.pid())
        if not self.generator.pid():
            raise SystemExit(f"the generator has ended: {self.generator.last_words()}")
        self.lock, self.offset, self.may_end = threading.Lock(), 0, False
        self.leave_out(())
        self.troubled = collections.Counter()
        self.evidence, self.evidence_bytes = zlib.compressobj(), 0
        self.fault_starts = {it.at for it in self.phases if it.kind not in ("steady", "audit")}
        with open(self.timeline) as timeline:
            creation = json.loads(timeline.readline())
        self.results |= {
            "set_up": creation | {"began": self.generator.record.stat().st_mtime},
            "slow_wakes": [{it: collections.Counter() for it in ("entered", "answered")} for _ in self.phases],
            "waits": [{name: {} for name in phase.windows()} for phase in self.phases],
            "traces": [collections.defaultdict(list) for _ in self.phases],
            "seconds": collections.defaultdict(collections.Counter),
            "generator": f"{self.args.me} {self.generator.remembered()['started_at']}",
            "verdicts": [],
            "attached": [],
            "wronged": {},
            "first_verdicts": {},
            "names": {address: host for host, address in enumerate(self.fleet.addresses())},
        }

    def build_image(self):
        if len(self.fleet.generators) > 1:
            raise SystemExit("Linux guests take one generator, which also builds their image")
        endpoints = urls(self.fleet.bucket_addresses())
        command = [self.args.binary, "image", "build", IMAGE, "--packages=nodejs", "--memory-mib=1024"]
        subprocess.run([*command, "--bucket=s3://roost", f"--bucket-endpoint={endpoints}"], check=True)

    def command(self):
        args, fleet = self.args, self.fleet
        parents, at_once = 2, min(400, 4 * fleet.size)
        if args.guest != "probe":
            parents, at_once = min(16, fleet.size), 16 * fleet.size
        per_s = self.results["requests_per_s"] / len(fleet.generators)
        # Retries multiply the rate, so there are more threads than the steady load needs.
        threads = max(1, min(len(self.cores) - 2, math.ceil(per_s / 1000)))
        return [
            *(args.roost_test, "bench", "--addresses", ",".join(fleet.addresses())),
            *("--shard", f"{fleet.generators.index(args.me)}/{len(fleet.generators)}"),
            *("--machines", fleet.size * args.machines_per_host, "--load", args.load),
            *("--traffic", args.traffic, "--burst", self.scratch / "burst"),
            *("--guest", args.guest, "--name-prefix", "load", "--parents", parents, "--keep-machines"),
            *("--binary", args.binary, "--at-once", args.at_once or at_once, "--generator-threads", threads),
            *("--warm-up-s", 0, "--seconds", 86400, "--timeout-s", 30, "--retry-pause-s", 0.5),
            *("--timeline", self.timeline, "--out-of-service", self.scratch / "out-of-service"),
        ]

    def leave_out(self, hosts):
        self.out_of_service = set(hosts)
        addresses = "\n".join(map(self.fleet.address, hosts))
        processes.replace(self.scratch / "out-of-service", addresses.encode())
        self.generator.signal(signal.SIGHUP)

    def begin(self, phase):
        if phase.kind == "lose":
            with self.lock:
                self.leave_out(self.out_of_service | set(phase.victims))
        elif phase.kind == "roll":
            for number in range(ATTACHED_COMMANDS if self.args.guest != "probe" else 0):
                threading.Thread(target=self.stay_attached, args=(phase, number), daemon=True).start()
        elif phase.kind == "burst":
            forks, generators = phase.settings["forks"], self.fleet.generators
            mine = (forks + generators.index(self.args.me)) // len(generators)
            processes.replace(self.scratch / "burst", f"{mine} {forks / phase.settings['per-s']}".encode())
            sleep_until(phase.at)
            self.generator.signal(signal.SIGUSR2)
        elif phase.kind == "audit":
            sleep_until(phase.at)
            self.may_end = True
            self.generator.signal(signal.SIGUSR1)
            processes.wait_until(lambda: not self.generator.pid(), PATIENCE_S, 0.2)

    def stay_attached(self, phase, number):
        """The outcome is a failure until the command has ended well."""
        name = f"attached-{phase.at}-{number}"
        self.results["attached"].append(outcome := [phase.at, f"{name} has not ended"])
        hosts = urls(self.fleet.addresses())
        outcome[1] = attached.follow(self.args.binary, hosts, IMAGE, name, phase.end - phase.at)

    def check_health(self):
        """Takes hosts back once they are healthy. One that is about to be lost is too, and must stay out.

        In a schedule with a roll or a slow computer, it also leaves out those that are not, unless
        that would be most. Other faults are measured without that help.
        """
        now, losses = time.time(), [it for it in self.phases if it.kind == "lose"]
        doomed = {host for it in losses if it.at - 5 <= now < it.end for host in it.victims}
        checks_all = any(it.kind in ("slow", "roll") for it in self.phases)
        checks_all &= self.phases[self.phase_before(now)].kind in ("steady", "burst", "lose", "slow", "roll")
        hosts = list((set(range(self.fleet.size)) if checks_all else self.out_of_service) - doomed)
        checks = self.pool.map(is_healthy, map(self.fleet.address, hosts))
        healthy = {host for host, check in zip(hosts, checks) if check}
        with self.lock:
            left_out = self.out_of_service - healthy
            if 2 * len(healthy) > len(hosts):
                left_out |= set(hosts) - healthy
            if left_out != self.out_of_service:
                self.leave_out(left_out)

    def sample(self):
        self.check_health()
        pages = self.pool.map(lambda it: notices.read(it, notices.ROLE_PORT, "/withheld"), self.fleet.computers)
        self.sound = {it for it, page in zip(self.fleet.computers, pages) if page.get("percent", 100) < LITTLE_WITHHELD}
        if not self.generator.pid() and not self.may_end:
            self.may_end = True
            self.trouble(f"the generator has ended: {self.generator.last_words()}")
        with open(self.timeline, "rb") as timeline:
            timeline.seek(self.offset)
            for line in timeline:
                if not line.endswith(b"\n"):
                    break
                self.offset += len(line)
                written = WRITTEN_AT.search(line)
                if written and int(written[1]) >= self.phases[0].windows()["before"][0]:
                    self.add(json.loads(line))
                elif written and b'"wronged":{}' not in line:
                    self.add_wronged(json.loads(line)["wronged"])
        return {"out_of_service": len(self.out_of_service)}

    def add(self, line):
        for second, series in line["seconds"].items():
            for name, waits in series.items():
                # What was begun in the last second before a fault, and not over, is the fault's.
                is_caught = name.endswith(">") and int(second) + 1 in self.fault_starts
                waits = {int(it): n for it, n in waits.items()}
                self.add_waits(int(second) + is_caught, name.removesuffix(">"), waits)
        for trouble, traces in line["traces"].items():
            for trace in traces:
                self.add_trace(trouble, trace)
        verdicts = self.results["verdicts"]
        if not verdicts or verdicts[-1][1] != line["wrong"]:
            verdicts.append([line["at"], line["wrong"]])
        for name in ("right", "undecided", "wrong", "went_back", "read_back"):
            self.results[name] = line[name]
        self.add_wronged(line["wronged"])

    def add_wronged(self, machines):
        firsts = self.results["first_verdicts"]
        for machine, news in machines.items():
            self.results["wronged"][machine] = news["counts"]
            if machine not in firsts and self.evidence_bytes < EVIDENCE_BYTES:
                firsts[machine] = news["first"]
                packed = self.evidence.compress(news["first"].encode())
                self.evidence_bytes += len(packed + self.evidence.flush(zlib.Z_SYNC_FLUSH))

    def add_waits(self, second, name, waits):
        if name.startswith("way:"):
            entry, _, host = name.removeprefix("way:").partition(" host-")
            ends = (self.results["names"].get(entry), int(host) if host else None)
            computers = list(map(self.fleet.computer_of.get, ends))
            name = "way:sound" if self.sound.issuperset(computers) else "way:withheld"
            slow = sum(count for micros, count in waits.items() if micros > SLOW_WAKE_MS * 1000)
            if slow and all(computers) and second >= self.phases[0].at:
                for counts, computer in zip(self.results["slow_wakes"][self.phase_before(second + 1)].values(), computers):
                    counts[computer] += slow
        name, _, owner = name.partition("@")
        owner = int(owner.removeprefix("host-")) if owner else None
        figures = self.results["seconds"][second]
        if total := total_of(name):
            figures[total] += sum(waits.values())
        if name in ("warm", "none", "generator:late"):
            figures[f"slowest {name}"] = max(figures[f"slowest {name}"], max(waits) // 1000)
        if name.startswith("count:"):
            return
        for phase, kept in zip(self.phases, self.results["waits"]):
            if not phase.windows()["before"][0] <= second < phase.until:
                continue
            is_theirs = owner in phase.victims
            series = {"moved": "theirs", "never": "theirs never"}[name] if is_theirs else name
            for window, (start, end) in phase.windows().items():
                if start <= second < end and (total or window in ("all", "recovered")):
                    kept[window].setdefault(series, collections.Counter()).update(waits)

    def add_trace(self, trouble, trace):
        """Each of a phase's traces has the same chance to be kept."""
        for number, phase in enumerate(self.phases):
            if phase.at <= trace["due"] < phase.until:
                kept = self.results["traces"][number][trouble]
                self.troubled[number, trouble] += 1
                if len(kept) < TRACES:
                    kept.append(trace)
                elif (place := random.randrange(self.troubled[number, trouble])) < TRACES:
                    kept[place] = trace


def is_healthy(address):
    return get(address, "/healthz") is not None


def total_of(series):
    """The count, among each second's figures, that a series adds to, if any."""
    kind, _, detail = series.partition(":")
    return {"count": detail, "refused": kind}.get(kind) if detail else kind


def status(scratch):
    """The last five seconds, and the verdicts so far."""
    generator, path = Program(scratch, "generator"), scratch / "timeline.jsonl"
    lines = []
    if path.exists():
        with open(path, "rb") as timeline:
            timeline.seek(max(0, timeline.seek(0, os.SEEK_END) - (8 << 20)))
            lines = [json.loads(line) for line in timeline.read().split(b"\n")[1:-1][-5:]]
    if lines and lines[-1]["read_back"]:
        return f"ended, with every volume read back and {lines[-1]['wrong']} wrong"
    if not lines or not generator.pid():
        return f"{'setting up' if generator.pid() else 'ended'}: {generator.last_words()}"
    counts, warm = collections.Counter(), collections.Counter()
    for series in (series for line in lines for series in line["seconds"].values()):
        for name, waits in series.items():
            name = name.removesuffix(">").partition("@")[0]
            counts[total_of(name)] += sum(waits.values())
            warm.update({int(it): count for it, count in waits.items() if name in CACHED})
    names = ("answered", "cold", "refused", "never", "unplaced")
    rates = ", ".join(f"{name} {counts[name] / len(lines):.0f}" for name in names)
    went_back = sum(it[0] for host in lines[-1]["went_back"].values() for it in host.values())
    return (
        f"a second: {rates}; warm p99 {percentile(warm, 0.99)} ms; "
        f"so far {lines[-1]['wrong']} wrong, {went_back} went back"
    )
