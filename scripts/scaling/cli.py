"""The command line."""

import argparse
import asyncio
import json
import resource
from pathlib import Path

from . import box, plot, report, watch


def addresses(text):
    return text.split(",")


def run_watch(args):
    path = args.dir / "watch.jsonl"
    if args.idle_s:
        reading = asyncio.run(watch.idle_cost(args.addresses, args.idle_s))
        with open(path, "a") as out:
            print(json.dumps(reading), file=out)
    elif args.moves:
        asyncio.run(watch.time_moves(args.addresses, path, args.moves))
    else:
        asyncio.run(watch.watch(args.addresses, args.buckets, path))


def run_report(args):
    run = report.Run(args.dir)
    if args.traces:
        print(*run.tell(args.traces), sep="\n")
    else:
        print((report.as_json if args.json else report.describe)(run.summary()))


def main():
    parser = argparse.ArgumentParser(description="Runs and measures large fleets.")
    commands = parser.add_subparsers(required=True, metavar="COMMAND")

    def command(name, run, about):
        added = commands.add_parser(name, help=about, description=about)
        added.set_defaults(run=run)
        return added.add_argument

    flag = command("box", box.run, "run fleets on this computer, under load and faults, and check them")
    flag("--hosts", type=int, nargs="+", default=[25, 100, 400], help="the size of each fleet")
    flag("--machines-per-host", type=int, help="each adds a sixth of a request a second [default: what the cores can carry, up to 450]")
    flag("--load", type=float, default=1, help="times the peak")
    flag("--seconds", type=int, default=40, help="of steady load, at least 15")
    flag("--idle-s", type=int, default=10, help="for how long to measure idle hosts")
    flag("--threads", type=int, default=2, help="for each host")
    flag("--fault-s", type=int, default=20, help="of load after each fault; 0 for no faults")
    flag("--binary", default="target/release/roost")
    flag("--roost-test", default="target/release/roost-test", help="the load generator")
    flag("--scratch", help="where the bucket and the caches go [default: the system's temporary directory]")
    flag("--dir", type=Path, default=Path("target/scale"), help="where the results go")

    flag = command("watch", run_watch, "watch a running fleet, with ROOST_TOKEN, until interrupted")
    flag("dir", type=Path, help="the run's directory")
    flag("--addresses", type=addresses, required=True, help="HOST:PORT,... in the order host-0, host-1, ...")
    flag("--buckets", type=addresses, default=[], help="HOST:PORT,... of each `roost bucket`")
    flag("--idle-s", type=float, help="instead, measure what the hosts use when left alone for this long")
    flag("--moves", type=int, help="instead, drain this many hosts for a moment each, and time the news of a move")

    flag = command("report", run_report, "join a run's files, and give each phase's figures")
    flag("dir", type=Path, help="the run's directory")
    flag("--json", action="store_true")
    flag("--traces", metavar="PHASE", help="instead, tell each attempt of that phase's slow and unserved requests")

    flag = command("plot", lambda args: plot.draw(args.dir), "draw plots.svg from the N-hosts.json in a directory")
    flag("dir", type=Path)

    args = parser.parse_args()
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    return args.run(args)
