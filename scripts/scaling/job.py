"""One computer's part in a whole run, from the start of its programs to the report.

Every computer has the same command, and so the same schedule. All that they have to agree on is when
it begins. The first computer decides that once all are ready, and the others read it there.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import math
import signal
import subprocess
import sys
import threading
import time
from typing import Any

from . import hosts, load, notices, processes, report, role, schedule
from .fleet import TRAFFIC, Fleet, derive_secrets
from .role import PATIENCE_S, say

# The exit code of a run that was carried out, and missed what was demanded.
MISSED = 3
# The results of all computers of one role take at most this. A tenth is left for the report and the logs.
RESULTS_BYTES = 64 << 20
# The first computer has this long to answer again, before the others take it to have gone.
SILENCE_S = 60
# Of a job's `--within-s`, so much is kept for the audit, and then so much for the report.
AUDIT_S, REPORT_S = 45, 30
NARRATE_EVERY_S = 15
# Of each log, so much is kept if the job fails before its schedule.
LAST_WORDS_BYTES = 8000


def divide(args: argparse.Namespace) -> Fleet:
    """The bucket's computers come first, then those with hosts, and then the generators."""
    names = [args.names.replace("{}", str(it)) for it in range(args.count)]
    names = names if "{}" in args.names else args.names.split(",")
    if len(names) != args.count or not 0 <= args.index < args.count:
        raise SystemExit("--names must give --count computers, and --index counts them from 0")
    buckets = args.buckets or max(1, args.count // 4)
    generators = args.generators or (max(1, args.count // 7) if args.guest == "probe" else 1)
    if min(buckets, generators) < 1 or buckets + generators >= args.count:
        raise SystemExit("the bucket, the hosts and the load each take at least one computer")
    return Fleet(names[:buckets], names[buckets:-generators], names[-generators:], args.hosts, args.zones)


def fleet_flags(args: argparse.Namespace) -> list[str]:
    """The flags that describe the fleet, to be passed on."""
    names = "hosts machines_per_host traffic zones guest load binary roost_test dir at_once cache_mib"
    flags = [f"--{it.replace('_', '-')}={getattr(args, it)}" for it in names.split() if getattr(args, it)]
    flags += [f"--host-arg={it}" for it in args.host_arg]
    flags += [f"--bucket-arg={it}" for it in args.bucket_arg]
    flags += [f"--host-cores={','.join(map(str, args.host_cores))}"] if args.host_cores else []
    return flags + (["--spread"] if args.spread else [])


class Job:
    """Its stage goes from `starting` through `ready` to `done`, and on the first computer to `over`."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.fleet = args, divide(args)
        self.me, self.first = self.fleet.everyone[args.index], self.fleet.everyone[0]
        schedule.parse(f"{args.phases},audit", 0, self.fleet, args.spread)
        self.began = time.time()
        self.deadline = self.began + (args.within_s or math.inf)
        self.state: dict[str, Any] = {"stage": "starting", "start": None, "phases": None, "failure": None}
        self.pool = concurrent.futures.ThreadPoolExecutor(32)

    def run(self) -> int:
        derive_secrets()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("the job was cut short"))
        pages = {"/state": lambda: self.state, "/progress": self.progress, "/results": self.results}
        notices.serve(self.me, notices.JOB_PORT, pages)
        if self.me == self.first:
            threading.Thread(target=self.narrate, daemon=True).start()
        try:
            self.get_ready()
            self.decide_schedule() if self.me == self.first else self.await_schedule()
            has_failed = not self.carry_out()
            self.state["stage"] = "done"
            code = self.conclude() if self.me == self.first else self.await_end()
            return 1 if has_failed else code
        except SystemExit as failure:
            self.state["failure"] = self.state["failure"] or f"{self.me}: {failure}"
            say(self.state["failure"])
            self.keep_last_words()
            # The others look once a second.
            time.sleep(5)
            return 1
        finally:
            if not self.args.keep and (self.args.scratch / role.MARKER).exists():
                role.stop(self.args.scratch)

    def carry_out(self) -> bool:
        """Whether this computer's part of the schedule went well."""
        start, phases = self.state["start"], self.state["phases"]
        say(f"the schedule begins at {start}: {phases}")
        self.state["stage"] = "running"
        alike = next(it for it in (self.fleet.buckets, self.fleet.computers, self.fleet.generators) if self.me in it)
        share = RESULTS_BYTES * 9 // 10 // len(alike)
        part = self.start_role(f"--start={start}", f"--phases={phases}", f"--most-bytes={share}")
        if not processes.wait_until(lambda: part.poll() is not None, self.deadline - REPORT_S - time.time(), 0.2):
            say("the time is up")
            # It saves its results as it ends.
            part.terminate()
            processes.wait_until(lambda: part.poll() is not None, REPORT_S / 2, 0.2)
            part.kill()
        return part.wait() == 0

    def keep_last_words(self) -> None:
        programs = [processes.Program(it.parent, it.stem) for it in sorted(self.args.scratch.glob("*.log"))]
        self.args.dir.mkdir(parents=True, exist_ok=True)
        tails = (f"== {it.name}\n{it.tail(LAST_WORDS_BYTES)}\n" for it in programs)
        (self.args.dir / f"{self.me}-last-words.txt").write_text("".join(tails))

    def progress(self) -> dict[str, Any]:
        if self.me in self.fleet.computers:
            return {**self.state, "gauges": hosts.gauges(self.args.scratch)}
        is_asked = self.me == self.fleet.generators[0]
        return {**self.state, "load": load.status(self.args.scratch) if is_asked else ""}

    def narrate(self) -> None:
        """Says now and then, in one line, how the whole fleet is doing."""
        # The pool takes no more work once the job is ending.
        with concurrent.futures.ThreadPoolExecutor(32) as pool, contextlib.suppress(RuntimeError):
            while self.state["stage"] != "over":
                pages = list(pool.map(lambda it: notices.read(it, notices.JOB_PORT, "/progress"), self.fleet.everyone))
                stages = collections.Counter(it.get("stage", "silent") for it in pages)
                silent = [computer for computer, page in zip(self.fleet.everyone, pages, strict=True) if not page]
                totals = {
                    name: sum(it.get("gauges", {}).get(name, 0) for it in pages) for name in ("ready", "machines", "held")
                }
                phases = schedule.parse(self.state["phases"] or "", self.state["start"], self.fleet, self.args.spread)
                now = [f"phase {nth}, {it.kind}" for nth, it in enumerate(phases) if it.at <= time.time()]
                say(
                    f"{time.time() - self.began:.0f} s, {now[-1] if now else 'set-up'}: computers {dict(stages)}"
                    f"{silent[:3] or ''}; hosts {totals}; one generator: {''.join(it.get('load', '') for it in pages)}"
                )
                time.sleep(NARRATE_EVERY_S)

    def start_role(self, *flags: str) -> subprocess.Popen[bytes]:
        lists = [f"--{it}={','.join(getattr(self.fleet, it))}" for it in ("buckets", "computers", "generators")]
        command = [sys.executable, sys.argv[0], "run", f"--me={self.me}", f"--scratch={self.args.scratch}"]
        return subprocess.Popen([*command, *lists, *fleet_flags(self.args), *flags])

    def results(self) -> bytes:
        with contextlib.suppress(OSError):
            return bytes((self.args.dir / f"{self.state['start']}-{self.me}.json.gz").read_bytes())
        return b""

    def states(self, computers: list[str]) -> list[dict[str, Any]]:
        return list(self.pool.map(lambda it: notices.read(it, notices.JOB_PORT, "/state"), computers))

    def look_around(self) -> list[dict[str, Any]]:
        """The states that this computer watches before the schedule.

        The load can begin without some of the hosts, but not without a server of the bucket or a
        generator. So their failure ends the job.
        """
        vital = [*self.fleet.buckets, *self.fleet.generators]
        states = self.states(vital if self.me == self.first else [self.first])
        if failure := next((it["failure"] for it in states if it.get("failure")), None):
            self.state["failure"] = failure
            raise SystemExit(failure)
        for record in self.args.scratch.glob("[!.]*.pid") if self.me in vital else ():
            program = processes.Program(record.parent, record.stem)
            if program.name != "role" and not program.pid():
                raise SystemExit(f"{program.name} has ended: {program.last_words()}")
        if time.time() > self.deadline - AUDIT_S - REPORT_S:
            raise SystemExit("the set-up left no time for a schedule")
        return states

    def get_ready(self) -> None:
        starting = self.start_role()

        def is_ready() -> bool:
            self.look_around()
            if starting.poll():
                raise SystemExit("its programs could not be started")
            is_loaded = self.me not in self.fleet.generators or (self.args.scratch / "timeline.jsonl").exists()
            return starting.returncode == 0 and is_loaded

        if not processes.wait_until(is_ready, 2 * PATIENCE_S, 1):
            raise SystemExit(f"the load had not begun after {2 * PATIENCE_S} s")
        self.state["stage"] = "ready"

    def decide_schedule(self) -> None:
        """The generators are the last to be ready, since they wait for the hosts."""

        def unready() -> list[str]:
            states = zip([*self.fleet.buckets, *self.fleet.generators], self.look_around(), strict=True)
            return [computer for computer, state in states if state.get("stage") != "ready"]

        if not processes.wait_until(lambda: not unready(), 2 * PATIENCE_S, 1):
            raise SystemExit(f"these did not get ready: {', '.join(unready())}")
        warm_up_s = TRAFFIC[self.args.traffic].warm_up_s + schedule.CALM_S
        start, phases = int(time.time() + warm_up_s / min(1, self.args.load)), self.args.phases
        if self.args.within_s:
            most_s = self.deadline - AUDIT_S - REPORT_S - start
            phases = schedule.shortened(phases, most_s, self.fleet, self.args.spread)
        self.state |= {"start": start, "phases": f"{phases},audit"}

    def await_schedule(self) -> None:
        def is_decided() -> bool:
            first = self.look_around()[0]
            self.state |= {name: first.get(name) for name in ("start", "phases")}
            return self.state["start"] is not None

        if not processes.wait_until(is_decided, 2 * PATIENCE_S + SILENCE_S, 1):
            raise SystemExit(f"{self.first} did not begin the schedule")

    def await_stage(self, computers: list[str], stage: str, deadline: float) -> None:
        """Waits for all that still answer."""
        heard_at = dict.fromkeys(computers, time.monotonic())

        def have_all() -> bool:
            for computer, state in zip(list(heard_at), self.states(list(heard_at)), strict=True):
                heard_at[computer] = time.monotonic() if state else heard_at[computer]
                is_gone = state.get("failure") or time.monotonic() > heard_at[computer] + SILENCE_S
                if is_gone or state.get("stage") == stage:
                    del heard_at[computer]
            return not heard_at

        processes.wait_until(have_all, min(PATIENCE_S + SILENCE_S, deadline - time.time()), 1)

    def await_end(self) -> int:
        """The generators need the hosts and the bucket until they have read every volume back."""
        self.await_stage([self.first], "over", self.deadline)
        return 0

    def conclude(self) -> int:
        """Gathers the results, and writes the report beside this computer's own."""
        self.await_stage(self.fleet.everyone, "done", self.deadline - REPORT_S / 2)
        gathered, path = self.args.scratch / "gathered", self.args.dir / "report.txt"
        gathered.mkdir(exist_ok=True)
        files = self.pool.map(lambda it: notices.fetch(it, notices.JOB_PORT, "/results"), self.fleet.everyone)
        for computer, file in zip(self.fleet.everyone, files, strict=True):
            if file:
                (gathered / f"{self.state['start']}-{computer}.json.gz").write_bytes(file)
        self.state["stage"] = "over"
        with path.open("w") as text, contextlib.redirect_stdout(text):
            misses = report.table(gathered, self.args.demand)
        say(f"{len(misses)} missed. The report is in {path}")
        time.sleep(3)
        return MISSED if misses else 0


def run(args: argparse.Namespace) -> int:
    return Job(args).run()
