"""All the roles on this computer, each in a network namespace that stands for a computer."""

import asyncio
import math
import os
import re
import secrets
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from . import job, network, processes, report, schedule, watch
from .fleet import Fleet, derive_secrets, requests_per_s
from .role import PATIENCE_S, free_gb, say

# At the peak one core carries about 208 requests a second, with the bucket and the generator. A fault
# needs as much again, and when all hosts start at once each needs some for its handshakes.
REQUESTS_A_CORE, HOSTS_A_CORE = 625 / 6, 40
# For each host, and for each request a second.
HOST_GB, REQUEST_MEMORY_GB, REQUEST_DISK_GB = 0.15, 0.003, 0.018


def check_size(args):
    machines, memory = args.hosts * args.machines_per_host, Path("/proc/meminfo").read_text()
    at_peak = requests_per_s(args) / args.load
    needs = {
        "cores": (
            requests_per_s(args) / REQUESTS_A_CORE + args.hosts / HOSTS_A_CORE,
            len(os.sched_getaffinity(0)),
        ),
        "GB of free memory": (
            args.hosts * HOST_GB + at_peak * REQUEST_MEMORY_GB,
            int(re.search(r"MemAvailable:\s*(\d+)", memory)[1]) * 1024 / 1e9,
        ),
        "GB of free disk": (at_peak * REQUEST_DISK_GB, free_gb(args.scratch)),
    }
    for what, (needed, there) in needs.items():
        if needed > there and not args.however_small:
            raise SystemExit(
                f"this computer is too small for {args.hosts} hosts with {machines:,} machines: "
                f"that takes {math.ceil(needed)} {what}, and it has {int(there)}. Ask for fewer."
            )


def run(args):
    """Goes on in namespaces of its own, so that no process or interface can outlive it."""

    def addresses(network_number, count):
        return [f"10.0.{network_number}.{number + 1}" for number in range(count)]

    counts = (args.buckets, min(args.computers, args.hosts), args.generators)
    fleet = Fleet(*(addresses(n + 1, count) for n, count in enumerate(counts)), args.hosts, args.zones)
    phases = schedule.parse(args.phases, 0, fleet, args.spread)
    if inside := os.environ.get("SCALE_BOX"):
        return Box(args, fleet, Path(inside)).run()
    check_size(args)
    if args.spread and os.geteuid():
        raise SystemExit("--spread needs root, to give each host a user of its own")
    say(f"{args.hosts} hosts with {args.machines_per_host} machines each, for {phases[-1].until} s")
    with tempfile.TemporaryDirectory(prefix="roost-scale-", dir=args.scratch) as scratch:
        os.chmod(scratch, 0o755)
        unshare = ["setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--pid", "--mount-proc"]
        unshare += ["--kill-child", *(["--map-root-user"] if os.geteuid() else [])]
        # The shell is the namespace's first process, and reaps what the roles leave behind.
        command = [*unshare, "sh", "-c", '"$@"; exit $?', "sh", sys.executable, *sys.argv]
        secret = {"SCALE_BOX": scratch, "SCALE_SECRET": secrets.token_hex(20)}
        return subprocess.run(command, env=os.environ | secret).returncode


class Box:
    def __init__(self, args, fleet, scratch):
        self.args, self.fleet, self.scratch = args, fleet, scratch

    def connect(self):
        subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
        network.ip("link add hub type bridge", "addr add 10.0.0.1/16 dev hub", "link set hub up")
        for number, me in enumerate(self.fleet.everyone):
            network.ip(f"netns add {me}")
            network.ip(
                f"link add port{number} type veth peer name eth0 netns {me}",
                f"link set port{number} master hub up",
            )
            for command in (f"addr add {me}/16 dev eth0", "link set eth0 up", "link set lo up"):
                network.ip(f"netns exec {me} ip {command}")

    def run_jobs(self):
        """Runs the same command on every computer, and waits for them all."""
        args, fleet = self.args, self.fleet
        # Here the caches share one disk, of which each role would take most.
        args.cache_mib = args.cache_mib or max(128, 3 * args.machines_per_host)
        flags = [f"--names={','.join(fleet.everyone)}", f"--count={len(fleet.everyone)}", "--keep"]
        flags += [f"--buckets={len(fleet.buckets)}", f"--generators={len(fleet.generators)}"]
        flags += [f"--phases={args.phases}", f"--demand={args.demand}", *job.fleet_flags(args)]
        flags += [f"--within-s={args.within_s}"] if args.within_s else []
        jobs, logs = {}, {me: args.dir / f"{me}.log" for me in fleet.everyone}
        for index, me in enumerate(fleet.everyone):
            command = ["nsenter", f"--net=/run/netns/{me}", sys.executable, sys.argv[0], "job", *flags]
            with open(logs[me], "a") as log:
                own = [f"--index={index}", f"--scratch={self.scratch / me}"]
                jobs[me] = subprocess.Popen([*command, *own], stdout=log, stderr=log)
        while True:
            codes = {me: it.poll() for me, it in jobs.items()}
            if failed := [me for me, code in codes.items() if code not in (None, 0, job.MISSED)]:
                raise SystemExit(f"{failed[0]} failed:\n{logs[failed[0]].read_text()[-2000:]}")
            if None not in codes.values():
                return
            time.sleep(0.2)

    def replicas_agree(self):
        reading = asyncio.run(watch.read_replicas(list(map(watch.Server, self.fleet.addresses()))))
        is_whole = reading["fewest_listed"] >= self.fleet.size * self.args.machines_per_host
        return reading["healthy"] == self.fleet.size and reading["digests"] == 1 and is_whole

    def run(self):
        args = self.args
        derive_secrets()
        args.dir.mkdir(parents=True, exist_ok=True)
        for old in (*args.dir.glob("*-10.0.*.json.gz"), *args.dir.glob("10.0.*.log")):
            old.unlink()
        self.connect()
        try:
            say(f"To see the phases so far: scripts/scale report {args.dir}")
            self.run_jobs()
            misses = report.table(args.dir, args.demand)
            if args.demand != "safety" and not misses:
                is_agreed = processes.wait_until(self.replicas_agree, PATIENCE_S, 1)
                misses = [] if is_agreed else ["the replicas did not come to agree"]
        finally:
            for log in self.scratch.glob("*/*.log"):
                shutil.copy(log, args.dir / f"{log.parent.name}-{log.name}")
        return "\n".join(["\nMissed:", *misses]) if misses else None
