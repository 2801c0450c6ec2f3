"""Runs a named load on a real fleet, checks every answer, and prints each figure with its number of samples.

It exits with 1 if an answer was wrong, and with 2 if the load was cut short. It needs root. The bucket is
`roost bucket`, with 25 ms for a read and 50 ms for a write. The hosts get three quarters of the cores that this
may use, and the number of machines follows from those. Files go in TMPDIR. docs/benchmarks.md explains the figures.
"""

import argparse
import asyncio
import dataclasses
import gc
import json
import math
import os
import platform
import resource
import sys
import traceback
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

from testing.blackbox import rig

from . import peak, probes, wakes
from .fleet import Site
from .judge import wrong_answers


@dataclasses.dataclass
class Load:
    run: Callable[[Site], Coroutine[Any, Any, None]]
    hosts: int = 1
    is_linux: bool = True
    host_cores: int | None = None


LOADS = {
    "peak": Load(peak.peak, peak.HOSTS),
    "wakes": Load(wakes.wakes),
    "tools": Load(wakes.tools),
    "clients": Load(wakes.clients),
    "sleeps": Load(wakes.sleeps),
    "creates": Load(wakes.creates),
    "density": Load(wakes.density),
    "neighbours": Load(wakes.neighbours, host_cores=4),
    "wipe": Load(probes.wipe, 3, is_linux=False),
    "throttle": Load(probes.throttle, is_linux=False),
    "flood": Load(probes.flood, is_linux=False, host_cores=1),
}


def positive(text: str) -> int:
    if int(text) <= 0:
        raise argparse.ArgumentTypeError("it must be above 0")
    return int(text)


def arguments() -> argparse.Namespace:
    lines = ["loads:", *(f"  {name:12}{it.run.__doc__}" for name, it in LOADS.items())]
    lines += ["", "faults:", *(f"  {name:12}{it.__doc__}" for name, it in peak.FAULTS.items())]
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser("scripts/bench", None, __doc__, "\n".join(lines), formatter_class=formatter)
    add = parser.add_argument
    add("load", nargs="?", choices=LOADS, default="peak", metavar="LOAD", help="(default: peak)")
    add("--binary", type=Path, default=rig.ROOST, help="the roost to run (default: target/release/roost)")
    add("--json", type=Path, metavar="FILE", help="write the figures there")
    add("--record", type=Path, metavar="FILE", help="write a line of JSON there for each call")
    add("--seconds", type=positive, help="the length of each phase that has no fault")
    add("--machines", type=positive)
    add("--parents", type=positive, default=16, help="of how many machines the rest are forks (default: 16)")
    add("--heap-mb", type=positive, default=100, help="the heap of each machine's server (default: 100)")
    add("--accel", choices=["tcg", "kvm"], default="tcg", help="(default: tcg, which is emulation)")
    add("--host-cores", type=positive, help="the cores of each host")
    add("--host-arg", action="append", default=[], metavar="FLAG", help="such as --host-arg=--cache-mib=500")
    add("--rate", type=positive, help="calls a second, in place of the load's own")
    add = parser.add_argument_group("the peak load").add_argument
    add("--faults", nargs="*", choices=peak.FAULTS, default=list(peak.FAULTS), metavar="FAULT", help="(default: all)")
    add("--cpu", type=positive, default=60, help="how busy the hosts' cores are kept, in percent (default: 60)")
    add("--after-s", type=positive, default=30, help="for how long after a fault calls count as its own (default: 30)")
    add("--longest-s", type=positive, default=60, help="the wait for the fleet to be usual again (default: 60)")
    add("--hurry", action="store_true", help="restart the next host without waiting for the fleet to settle")
    add("--outage-s", type=positive, default=30, help="(default: 30)")
    add("--surge-s", type=positive, default=15, help="(default: 15)")
    args = parser.parse_args()
    if not os.access(args.binary, os.X_OK):
        parser.error(f"there is no program {args.binary}: run `cargo build --release`, or give --binary")
    for path in filter(None, (args.json, args.record)):
        if not os.access(path.parent, os.W_OK):
            parser.error(f"{path} cannot be written")
    return args


def main() -> int:
    args = arguments()
    load, rig.ROOST = LOADS[args.load], str(args.binary.resolve())
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    # The collector would stop the clients for longer as the record grows.
    gc.disable()
    args.host_cores = args.host_cores or load.host_cores
    site = Site(args, load.hosts, load.is_linux)
    report, calls = site.report, site.client.calls
    guests = "probes" if not load.is_linux else "Linux guests under KVM" if args.accel == "kvm" else "emulated Linux guests"
    report.say(f"{args.load}: {guests}, on Linux {platform.release()}; hosts x cores: {load.hosts} x {site.cores_each}.")
    is_whole = False
    with site.fleet:
        try:
            asyncio.run(load.run(site))
            is_whole = True
        except (Exception, KeyboardInterrupt):
            traceback.print_exc()
            report.say("The run was cut short.")
    for call in calls:
        call.doubts += call.ended == math.inf
    if args.record:
        args.record.write_text("".join(f"{json.dumps(dataclasses.asdict(it))}\n" for it in calls))
    report.faults += wrong_answers(calls, site.crashes)
    if args.json:
        args.json.write_text(json.dumps(report.as_json() | {"command": sys.argv[1:]}, indent=1))
    verdict = f"{len(report.faults)} things were WRONG" if report.faults else "No answer was wrong"
    print("", *report.faults[:20], " ".join(report.about), report.summary(), f"{verdict} [{len(calls)}].", sep="\n")
    return 1 if report.faults else 0 if is_whole else 2
