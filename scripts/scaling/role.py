"""What the roles have in common: keeping to the schedule, taking samples, and saving them."""

import collections
import concurrent.futures
import dataclasses
import gzip
import itertools
import json
import os
import re
import shutil
import signal
import sys
import threading
import time
import traceback

from . import network, processes
from .computer import Meter
from .fleet import requests_per_s
from .processes import Program

MARKER = "made-by-scale"
SAMPLE_EVERY_S = 2
SAVE_EVERY_S = 10
# How long the roles wait for each other's programs to come up.
PATIENCE_S = 900
# Of each program's log, so much is read for one sample. The rest of a flood is skipped.
LOG_BYTES = 128 << 10
# In each phase, so many kinds of line are counted, and so many of each kind are kept whole.
LOG_KINDS, LOG_EXAMPLES = 40, 4
# In each sample, one warning of each kind is kept whole, up to so many in a phase.
WARNINGS = 1000
# The hosts' counters that the report needs sample by sample, and those that tell of a slow host.
NEEDED = re.compile(r"roost_lease|guests_lost|resign|reclaim|cold_wake_used|peer_dials|shed|takeovers")
VARIABLE = re.compile(r"(?<!\S)[^\s\d]*\d\S*")


def sleep_until(at):
    time.sleep(max(0, at - time.time()))


def say(words):
    print(time.strftime("%T"), words, flush=True)


class Role:
    """One computer's part. Its programs stay up when the schedule is over."""

    # How long before a fault this role has something to do.
    LEAD_S = 0

    def __init__(self, args, fleet, phases):
        self.args, self.fleet, self.phases, self.scratch = args, fleet, phases, args.scratch
        self.cores = sorted(os.sched_getaffinity(0))
        self.programs, self.log_offsets, self.warning_counts = [], {}, [0] * len(phases)
        self.pool = concurrent.futures.ThreadPoolExecutor(32)
        self.is_over = threading.Event()
        self.results = {
            "me": args.me,
            "role": type(self).__name__.lower(),
            "everyone": fleet.everyone,
            "hosts": fleet.size,
            "guest": args.guest,
            "requests_per_s": requests_per_s(args),
            "machines": fleet.size * args.machines_per_host,
            "phases": [dataclasses.asdict(phase) for phase in phases],
            "samples": [],
            "logs": [{} for _ in phases],
            "troubles": [],
            "warnings": [],
        }

    def up(self):
        """Starts those of the role's programs that are not running."""

    def begin(self, phase):
        """Does this computer's part of a fault."""

    def end(self, phase):
        """Ends it. This is also called if the schedule is cut short."""

    def sample(self):
        """The role's own figures since the last sample."""
        return {}

    def trouble(self, words):
        """Something that makes the run suspect. The report fails on it."""
        say(words)
        if len(self.results["troubles"]) < 100:
            self.results["troubles"].append([round(time.time(), 1), words])

    def wait_for(self, what, is_so):
        say(f"waiting for {what}")
        if not processes.wait_until(is_so, PATIENCE_S, 0.5):
            raise SystemExit(f"gave up waiting for {what}")

    def run(self):
        self.args.dir.mkdir(parents=True, exist_ok=True)
        end_schedule(self.scratch)
        Program(self.scratch, "role").remember(os.getpid())
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("the schedule was cut short"))
        self.up()
        say("up")
        if not self.phases:
            return
        if time.time() > self.phases[0].at:
            raise SystemExit("this computer was not ready by --start")
        self.log_offsets = {it: it.log.stat().st_size for it in self.programs}
        for program in self.programs:
            with open(program.log, "rb") as log:
                log.seek(max(0, self.log_offsets[program] - LOG_BYTES))
                self.keep_warnings(round(time.time()), program, log.read(LOG_BYTES).decode(errors="replace").splitlines())
        self.meter = Meter(self.cores, self.programs)
        sampler = threading.Thread(target=self.keep_sampling)
        sampler.start()
        try:
            for phase in self.phases:
                try:
                    self.carry_out(phase)
                except Exception:
                    self.trouble(f"{phase}: {traceback.format_exc()}")
            # The last requests are still on their way.
            sleep_until(self.phases[-1].until + SAMPLE_EVERY_S + 1)
        finally:
            self.is_over.set()
            sampler.join()
        say("the schedule is over")

    def carry_out(self, phase):
        sleep_until(phase.at - self.LEAD_S)
        if (late_s := time.time() - phase.at) > 1 and phase.kind not in ("steady", "audit"):
            self.trouble(f"began {late_s:.1f} s late: {phase}")
        try:
            self.begin(phase)
            say(phase)
            sleep_until(phase.end - self.LEAD_S)
        finally:
            self.end(phase)

    def keep_sampling(self):
        saved_at, is_last = 0, False
        while not is_last:
            is_last = self.is_over.wait(SAMPLE_EVERY_S - time.time() % SAMPLE_EVERY_S)
            at = round(time.time())
            try:
                computer = {**self.meter.read(), "free_gb": free_gb(self.scratch)}
                self.results["samples"].append({"at": at, **computer, **self.sample()})
                self.read_logs(at)
            except Exception:
                self.trouble(traceback.format_exc())
            try:
                if is_last or at >= saved_at + SAVE_EVERY_S:
                    self.save(saved_at := at)
            except Exception:
                self.trouble(traceback.format_exc())

    def save(self, at):
        for results in abridgements(self.results | {"saved_at": at}):
            content = gzip.compress(json.dumps(results, separators=(",", ":")).encode(), 6)
            if len(content) <= self.args.most_bytes:
                break
        else:
            self.trouble(f"the results take {len(content):,} bytes even without their detail")
        processes.replace(self.args.dir / f"{self.phases[0].at}-{self.args.me}.json.gz", content)

    def phase_before(self, at):
        """The number of the phase to which a sample that is taken `at` that time belongs."""
        return max(0, sum(phase.at < at for phase in self.phases) - 1)

    def read_logs(self, at):
        """Counts the lines that differ only in their numbers, and keeps the first of each kind."""
        kinds = self.results["logs"][self.phase_before(at)]
        for program, offset in self.log_offsets.items():
            with open(program.log, "rb") as log:
                log.seek(offset)
                lines = log.read(LOG_BYTES).decode(errors="replace").splitlines()
                self.log_offsets[program] = log.seek(0, os.SEEK_END)
            self.keep_warnings(at, program, lines)
            for line in lines:
                kind = VARIABLE.sub("#", line)[:140]
                if len(kinds) >= LOG_KINDS * (2 if re.search("lease|ERROR|panic", kind) else 1):
                    kind = kind if kind in kinds else "other kinds"
                seen = kinds.setdefault(kind, {"count": 0, "examples": []})
                seen["count"] += 1
                if len(seen["examples"]) < LOG_EXAMPLES:
                    seen["examples"].append(f"{line[:400]} [{program.name}]")

    def keep_warnings(self, at, program, lines):
        """A sound host has few, so these are mostly the story of the slow ones."""
        warnings = {VARIABLE.sub("#", it)[:140]: it for it in reversed(lines) if re.search("WARN|ERROR", it)}
        number = self.phase_before(at)
        kept = sorted(warnings.values())[: WARNINGS - self.warning_counts[number]]
        self.warning_counts[number] += len(kept)
        self.results["warnings"] += [[at, program.name, it[:300]] for it in kept]


def folded(results: dict) -> list[dict]:
    """The samples, with the counters that are needed only as totals moved to the last of each phase."""
    samples, totals = [], collections.Counter()
    ends = [phase["until"] for phase in results["phases"]]
    for sample, following in itertools.zip_longest(results["samples"], results["samples"][1:]):
        totals.update({name: it for name, it in sample["counters"].items() if not NEEDED.search(name)})
        counters = {name: it for name, it in sample["counters"].items() if NEEDED.search(name)}
        if not following or any(sample["at"] <= end < following["at"] for end in (results["phases"][0]["at"], *ends)):
            counters, totals = counters | {name: round(it, 2) for name, it in totals.items()}, collections.Counter()
        samples.append(sample | {"counters": counters})
    return samples


def abridgements(results):
    """The results, and then with less and less detail. Warnings are the last to be thinned."""
    yield results
    if results["role"] == "hosts":
        yield (results := results | {"samples": folded(results)})
    logs = [{kind: it | {"examples": it["examples"][:1]} for kind, it in kinds.items()} for kinds in results["logs"]]
    yield (results := results | {"logs": logs, "traces": [{} for _ in logs]})
    while len(results["warnings"]) > 1:
        yield (results := results | {"warnings": results["warnings"][::2]})


def free_gb(directory):
    return round(shutil.disk_usage(directory).free / 1e9, 1)


def stop(scratch):
    """Ends this computer's programs, and deletes their data."""
    end_schedule(scratch)
    processes.kill([Program(scratch, it.stem) for it in scratch.glob("*.pid")])
    network.remove()
    shutil.rmtree(scratch)


def end_schedule(scratch):
    """Ends the schedule that is running here, if one is, and with it any fault in force."""
    earlier = Program(scratch, "role")
    earlier.signal(signal.SIGTERM)
    if not processes.wait_until(lambda: not earlier.pid(), 20):
        raise SystemExit(f"an earlier schedule, process {earlier.pid()}, does not end")
