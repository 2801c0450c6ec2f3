"""The command line."""

import argparse
import asyncio
import os
import resource
import subprocess
import tempfile
import time
from pathlib import Path

from . import box, bucket, hosts, job, load, processes, report, role, schedule, targets, watch
from .fleet import TRAFFIC, Fleet, derive_secrets, resolve
from .role import MARKER


def listed(text):
    return text.split(",")


def absolute(text):
    return Path(text).resolve()


def run_role(args):
    derive_secrets()
    fleet = Fleet(args.buckets, args.computers, args.generators, args.hosts, args.zones)
    if args.me not in fleet.everyone:
        raise SystemExit(f"{args.me} is in none of the lists")
    if resolve(args.me).startswith("127."):
        raise SystemExit(f"{args.me} is a loopback address here, so others cannot use it")
    if args.phases and (args.start or 0) < time.time():
        raise SystemExit(f"--phases needs a --start in the future. It is now {time.time():.0f}")
    phases = schedule.parse(args.phases, args.start, fleet, args.spread)
    if any(phase.settings.get("ride-out") for phase in phases):
        usage = subprocess.run([args.binary, "host", "--help"], capture_output=True, text=True)
        if "--ride-out-s" not in usage.stdout:
            raise SystemExit(f"{args.binary} has no --ride-out-s")
    args.scratch.mkdir(parents=True, exist_ok=True)
    if not (args.scratch / MARKER).exists() and any(args.scratch.iterdir()):
        raise SystemExit(f"{args.scratch} is not empty, and `stop` would delete it")
    (args.scratch / MARKER).touch()
    roles = {bucket.Bucket: args.buckets, hosts.Hosts: args.computers, load.Load: args.generators}
    next(it for it, addresses in roles.items() if args.me in addresses)(args, fleet, phases).run()


def run_status(args):
    modules = {"bucket.pid": bucket, "host-*.pid": hosts, "generator.pid": load}
    words = [it.status(args.scratch) for name, it in modules.items() if any(args.scratch.glob(name))]
    is_busy = processes.Program(args.scratch, "role").pid()
    print(
        f"{time.time():.0f} {''.join(words) or 'nothing is started'}; load {os.getloadavg()[0]:.1f}, "
        f"{role.free_gb(args.scratch)} GB free; `run` {'goes on' if is_busy else 'has ended'}"
    )


def run_stop(args):
    if not (args.scratch / MARKER).exists():
        raise SystemExit(f"no role has run in {args.scratch}")
    role.stop(args.scratch)


def run_report(args):
    if args.wrong:
        return print(*report.wrong_answers(report.Run(args.dir)), sep="\n")
    if args.phase is not None:
        return report.detail(args.dir, args.phase)
    misses = report.table(args.dir, args.demand)
    return f"\n{len(misses)} missed" if misses else None


def run_watch(args):
    derive_secrets()
    addresses = Fleet([], args.computers, [], args.hosts).addresses()
    asyncio.run(watch.watch(addresses, args.creates, args.moves, args.idle_s))


def fleet_flags(flag, size, machines_per_host):
    """What `box` passes on to each `job`, and that to `run`."""
    flag("--hosts", type=int, default=size, help="in the whole fleet")
    flag("--machines-per-host", type=int, default=machines_per_host, help="it gets half as many slots again")
    flag("--traffic", choices=TRAFFIC, default="reference", help="a machine is asked every 6 s, or every 40")
    flag("--zones", type=int, default=1, help="divide the computers among so many")
    flag("--guest", choices=("probe", "linux"), default="probe", help="linux needs QEMU, and 100 MB for each machine")
    flag("--at-once", type=int, help="how many machines each generator makes at a time; by default, by the hosts")
    flag("--load", type=float, default=1, help="times the peak")
    flag("--spread", action="store_true", help="harm a few hosts on each computer, not whole computers")
    flag("--binary", type=absolute, default="target/release/roost", help="taken at first and at a `restart`")
    flag("--host-arg", action="append", default=[], help="another flag for each host, taken likewise")
    flag("--bucket-arg", action="append", default=[], help="another flag for each server of the bucket")
    flag("--host-cores", type=lambda it: list(map(int, listed(it))), help="hold the hosts to these, as 0,1")
    flag("--cache-mib", type=int, help="for each host; by default, what there is room for")
    flag("--roost-test", type=absolute, default="target/release/roost-test", help="the load generator")
    flag("--dir", type=absolute, default="target/scale", help="where the results go")


def main():
    parser = argparse.ArgumentParser(description="Runs large fleets under load and faults.")
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    phases = f"any of {', '.join([*schedule.KINDS, *schedule.NAMED])}, as in steady,freeze:s=10:rest=30"

    def command(name, run, about):
        style = argparse.ArgumentDefaultsHelpFormatter
        added = commands.add_parser(name, help=about, description=about, formatter_class=style)
        added.set_defaults(run=run)
        return added.add_argument

    flag = command("job", job.run, "do this computer's part of a whole run, from the start to the report")
    flag("--index", type=int, required=True, help="of this computer, from 0")
    flag("--count", type=int, required=True, help="of the computers")
    flag("--names", required=True, help="theirs, as A,B,C, or as a pattern in which {} stands for the index")
    flag("--buckets", type=int, help="so many of the first run the bucket; by default a quarter")
    flag("--generators", type=int, help="so many of the last make the load; by default a seventh")
    flag("--scratch", type=absolute, required=True, help="a new directory, for data and whole logs")
    flag("--phases", default="proof", help=phases)
    flag("--demand", choices=targets.LEVELS, default="targets", help="fail on a miss up to this level")
    flag("--within-s", type=int, help="shorten the schedule so that the job, with its set-up, ends within this")
    flag("--keep", action="store_true", help="leave the programs and their data, for `stop` to remove")
    fleet_flags(flag, 400, 450)

    flag = command("run", run_role, "start this computer's programs if need be, and do its part of a schedule")
    flag("--me", required=True, help="this computer, as it is in one of the three lists")
    flag("--buckets", type=listed, required=True, help="the computers for the bucket, as A,B,C")
    flag("--computers", type=listed, required=True, help="the computers for hosts")
    flag("--generators", type=listed, required=True, help="the computers for the load")
    flag("--scratch", type=absolute, required=True, help="a new directory, for data and whole logs")
    flag("--start", type=int, help="when the first phase begins, in Unix seconds")
    flag("--phases", default="", help=phases)
    flag("--most-bytes", type=int, default=1 << 20, help="detail is left out of the results to keep to this")
    fleet_flags(flag, 400, 450)

    flag = command("status", run_status, "say in one line how this computer's programs are doing")
    flag("--scratch", type=absolute, required=True)

    flag = command("stop", run_stop, "end this computer's programs, and delete their data")
    flag("--scratch", type=absolute, required=True)

    flag = command("report", run_report, "join the computers' results, and judge each phase that is over")
    flag("dir", type=Path, help="has every computer's results, at any depth")
    flag("--phase", type=int, help="instead, give this phase's timeline, counters, logs and traces")
    flag("--wrong", action="store_true", help="instead, give each machine's wrong answers, the first one whole")
    flag("--demand", choices=targets.LEVELS, default="targets", help="fail on a miss up to this level")

    flag = command("box", box.run, "run every role and a schedule on this computer, and judge it")
    flag("--buckets", type=int, default=1, help="more than one needs a build with test-hooks")
    flag("--computers", type=int, default=10, help="network namespaces for hosts")
    flag("--generators", type=int, default=1)
    flag("--scratch", type=absolute, default=tempfile.gettempdir(), help="where the data goes")
    flag("--phases", default="table", help=phases)
    flag("--demand", choices=targets.LEVELS, default="limits", help="fail on a miss up to this level")
    flag("--within-s", type=int, help="as for `job`")
    flag("--however-small", action="store_true", help="run even if this computer seems too small")
    fleet_flags(flag, 40, 100)

    flag = command("watch", run_watch, "time how fast news reaches 99 hosts in 100, or measure idle hosts")
    flag("--computers", type=listed, required=True)
    flag("--hosts", type=int, default=400)
    flag("--creates", type=int, default=10, help="time the news of so many new machines")
    flag("--moves", type=int, default=0, help="drain so many hosts for a moment, and time a move's news")
    flag("--idle-s", type=float, default=0, help="measure the hosts' CPU for so long, after an `audit`")

    args = parser.parse_args()
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    return args.run(args)
