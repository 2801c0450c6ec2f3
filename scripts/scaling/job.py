"""One computer's part in a whole run, from the start of its programs to the report.

Every computer has the same command, and so the same schedule. All that they have to agree on is when
it begins. The first computer decides that once all are ready, and the others read it there.
"""

import argparse
import concurrent.futures
import contextlib
import signal
import subprocess
import sys
import time
from typing import Any

from . import notices, processes, report, role, schedule
from .fleet import TRAFFIC, Fleet, derive_secrets
from .role import PATIENCE_S, say

# The exit code of a run that was carried out, and missed what was demanded.
MISSED = 3
# The results of all computers together take at most this. A tenth is left for the report and the logs.
RESULTS_BYTES = 64 << 20
# The first computer has this long to answer again, before the others take it to have gone.
SILENCE_S = 60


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
        self.phases = f"{args.phases},audit"
        self.length_s = schedule.parse(self.phases, 0, self.fleet, args.spread)[-1].until
        self.state: dict[str, Any] = {"stage": "starting", "start": None, "failure": None}
        self.pool = concurrent.futures.ThreadPoolExecutor(32)

    def run(self) -> int:
        derive_secrets()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("the job was cut short"))
        notices.serve(self.me, notices.JOB_PORT, {"/state": lambda: self.state, "/results": self.results})
        try:
            self.get_ready()
            start = self.decide_start() if self.me == self.first else self.await_start()
            say(f"the schedule begins at {start}, and takes {self.length_s} s")
            share = RESULTS_BYTES * 9 // 10 // self.args.count
            flags = f"--start={start}", f"--phases={self.phases}", f"--most-bytes={share}"
            has_failed = self.start_role(*flags).wait() != 0
            self.state["stage"] = "done"
            code = self.conclude() if self.me == self.first else self.await_end()
            return 1 if has_failed else code
        except SystemExit as failure:
            self.state["failure"] = self.state["failure"] or f"{self.me}: {failure}"
            say(self.state["failure"])
            # The others look once a second.
            time.sleep(5)
            return 1
        finally:
            if not self.args.keep and (self.args.scratch / role.MARKER).exists():
                role.stop(self.args.scratch)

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
        """The states that this computer watches before the schedule. Any failure ends the job."""
        states = self.states(self.fleet.everyone if self.me == self.first else [self.first])
        if failure := next((it["failure"] for it in states if it.get("failure")), None):
            self.state["failure"] = failure
            raise SystemExit(failure)
        for record in self.args.scratch.glob("[!.]*.pid"):
            program = processes.Program(record.parent, record.stem)
            if program.name != "role" and not program.pid():
                raise SystemExit(f"{program.name} has ended: {program.last_words()}")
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

    def decide_start(self) -> int:
        def unready() -> list[str]:
            states = zip(self.fleet.everyone, self.look_around(), strict=True)
            return [computer for computer, state in states if state.get("stage") != "ready"]

        if not processes.wait_until(lambda: not unready(), 2 * PATIENCE_S, 1):
            raise SystemExit(f"these did not get ready: {', '.join(unready())}")
        warm_up_s = TRAFFIC[self.args.traffic].warm_up_s + schedule.CALM_S
        self.state["start"] = start = int(time.time() + warm_up_s / min(1, self.args.load))
        return start

    def await_start(self) -> int:
        def is_decided() -> bool:
            self.state["start"] = self.look_around()[0].get("start")
            return self.state["start"] is not None

        if not processes.wait_until(is_decided, 2 * PATIENCE_S + SILENCE_S, 1):
            raise SystemExit(f"{self.first} did not begin the schedule")
        return int(self.state["start"])

    def await_stage(self, computers: list[str], stage: str) -> None:
        """Waits for all that still answer."""
        heard_at = dict.fromkeys(computers, time.monotonic())

        def have_all() -> bool:
            for computer, state in zip(list(heard_at), self.states(list(heard_at)), strict=True):
                heard_at[computer] = time.monotonic() if state else heard_at[computer]
                is_gone = state.get("failure") or time.monotonic() > heard_at[computer] + SILENCE_S
                if is_gone or state.get("stage") == stage:
                    del heard_at[computer]
            return not heard_at

        processes.wait_until(have_all, PATIENCE_S + SILENCE_S, 1)

    def await_end(self) -> int:
        """The generators need the hosts and the bucket until they have read every volume back."""
        self.await_stage([self.first], "over")
        return 0

    def conclude(self) -> int:
        """Gathers the results, and writes the report beside this computer's own."""
        self.await_stage(self.fleet.everyone, "done")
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
