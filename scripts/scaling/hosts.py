"""The role of a computer with hosts."""

import collections
import contextlib
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

from . import network, notices, processes
from .fleet import FIRST_PEER_PORT, FIRST_PORT, get, resolve, urls
from .processes import Program
from .role import LOG_BYTES, PATIENCE_S, Role
from .roll import Roll

# Histograms are most of the text, and the generators measure waits better.
SERIES = re.compile(r"^((?:roost|process)_\w+(?<!_seconds_bucket)(?:{.*})?) (\S+)$", re.MULTILINE)
# The counters whose every rise is kept with the name of its host.
NOTABLE = re.compile(r"leases_|lease_lapses|guests_lost|resign|reclaim|stalls")
# After a rise of one of these the end of the host's log is kept, so many times for each host and phase.
ALARMING = re.compile(r"leases_lost|lease_lapses|guests_lost|resign")
EXCERPTS, EXCERPT_LINES = 2, 25
# The lines that a host writes for each call and for each machine are left out of those.
ROUTINE = re.compile(r"roost::audit|took over")
# The counters, and the totals of the histograms.
RISING = re.compile(r"_(total|sum|count)\b")
# What may explain a host's memory. These are kept of each computer's largest host.
TAKING_MEMORY = ("ready", "machines", "machines_running", "requests_held", "unsaved_bytes", "gossip_rows", "gossip_hints")
# The caches may take this share of the disk that is free at first.
CACHE_SHARE, MOST_CACHE_MIB = 0.75, 4096
DEFAULT_SLOTS = 1000
# The generators need two samples to notice that a host is leaving.
LINGER_S = 4


class Hosts(Role):
    def up(self):
        self.cores = self.args.host_cores or self.cores
        mine = self.fleet.hosts_on[self.args.me]
        self.hosts = {host: Program(self.scratch, f"host-{host}") for host in mine}
        self.programs, self.loops = list(self.hosts.values()), Program(self.scratch, "loops")
        # The lock is for the hosts that are meant to be down, which the sampler must not restart.
        self.down, self.lock, self.totals = set(), threading.Lock(), {}
        self.results |= {"mine": list(mine), "notable": [], "restarts": [], "withheld": [], "excerpts": []}
        self.results["earlier"], self.excerpted = collections.Counter(), collections.Counter()
        self.roll, self.withholding = Roll(self.fleet, self.args.me), None
        if self.phases:
            pages = {"/roll": lambda: self.roll.progress, "/withheld": self.lately_withheld}
            notices.serve(self.args.me, notices.ROLE_PORT, pages)
        network.prepare(self.args.me)
        if missing := [host for host in mine if not self.hosts[host].pid()]:
            buckets = self.fleet.bucket_addresses()
            self.wait_for("the bucket", lambda: all(get(it, "/_stats") for it in buckets))
            self.start(missing, self.new_command() if len(missing) == len(mine) else None)

    def lately_withheld(self):
        """The percentage of the last 10 s. A computer that is being made slow has lost all."""
        each = [it["withheld"] for it in self.results["samples"][-5:]]
        is_made_slow = self.withholding and self.withholding.is_alive()
        return {"percent": 100 if is_made_slow else sum(each) / max(len(each), 1)}

    def new_command(self, ride_out_s=None):
        """What the hosts run until the next `restart`. It has its own copy of the binary, so that a
        host that comes back is the same as the others even if the file has been replaced."""
        binary, size = self.scratch / "roost", self.scratch / "cache-mib"
        binary.unlink(missing_ok=True)
        shutil.copy(self.args.binary, binary)
        if not size.exists():
            room_mib = CACHE_SHARE * shutil.disk_usage(self.scratch).free / len(self.hosts) / 2**20
            size.write_text(str(min(MOST_CACHE_MIB, int(room_mib))))
        endpoints = urls(self.fleet.bucket_addresses())
        # Any two of three zones can then hold every machine.
        slots = max(DEFAULT_SLOTS, self.args.machines_per_host * 3 // 2)
        return [
            *(binary, "host", "--bucket", "s3://roost", "--bucket-endpoint", endpoints),
            *([] if any("--slots" in it for it in self.args.host_arg) else ["--slots", slots]),
            *([] if any("--linger-s" in it for it in self.args.host_arg) else ["--linger-s", LINGER_S]),
            *("--cache-mib", self.args.cache_mib or size.read_text(), *self.args.host_arg),
            *(["--ride-out-s", ride_out_s] if ride_out_s else []),
        ]

    def start(self, hosts, command=None):
        """Without a command, each runs what it ran before."""
        for host in hosts:
            program = self.hosts[host]
            self.totals[host] = {}
            program.start(self.own(host, command) if command else program.remembered()["command"])
        with self.lock:
            self.down -= set(hosts)

    def own(self, host, command):
        slot, as_user = self.fleet.slot(host), []
        if self.args.spread:
            # It keeps root's powers, so that it runs as it would without --spread.
            powers = "+dac_override,+sys_nice,+sys_ptrace"
            as_user = ["setpriv", f"--reuid={network.FIRST_USER + slot}"]
            as_user += [f"--inh-caps={powers}", f"--ambient-caps={powers}"]
        return [
            # A flag outranks this, and a build that has no such setting ignores it.
            *("env", f"ROOST_ACCEL={os.environ.get('ROOST_ACCEL', 'auto')}"),
            "ROOST_ENCRYPTED_ELSEWHERE=true",
            *("taskset", "-c", ",".join(map(str, self.cores)), *as_user, *command),
            *("--name", f"host-{host}", "--cache", self.scratch / f"cache-{host}"),
            *("--listen", f"0.0.0.0:{FIRST_PORT + slot}"),
            *("--peer-listen", f"0.0.0.0:{FIRST_PEER_PORT + slot}"),
            *("--peer-advertise", self.fleet.address(host, FIRST_PEER_PORT)),
            *(["--zone", f"zone-{self.fleet.zone(host)}"] if self.fleet.zones > 1 else []),
        ]

    def victims(self, phase):
        return {host: self.hosts[host] for host in phase.victims if host in self.hosts}

    def begin(self, phase):
        victims = self.victims(phase)
        if phase.kills():
            with self.lock:
                self.down |= victims.keys()
        if phase.kind in ("lose", "cut", "split"):
            network.separate(self.fleet, self.args.me, phase.victims, self.args.spread)
            self.pool.submit(self.check_silence, phase)
        if phase.kind == "lose":
            # They are killed only at the end, or their kernel would close their connections.
            processes.freeze(victims.values())
        elif phase.kind == "wipe":
            processes.kill(victims.values())
        elif phase.kind == "restart":
            # Their crash monitors live, and end their leases.
            for program in victims.values():
                program.signal(signal.SIGKILL)
        elif phase.kind == "roll":
            def restart(hosts, had_settled):
                each = [threading.Thread(target=self.restart, args=(phase, it, had_settled), daemon=True) for it in hosts]
                for step in (threading.Thread.start, threading.Thread.join):
                    list(map(step, each))

            threading.Thread(target=self.roll.run, args=(phase, restart), daemon=True).start()
        elif phase.kind == "slow" and victims:
            self.withholding = threading.Thread(target=self.withhold, args=(phase,))
            self.is_released = threading.Event()
            self.withholding.start()
        elif phase.kind == "starve" and victims:
            cores = self.cores[-phase.settings["cores"] :]
            loops = "(while :; do :; done) & " * (phase.settings["loops"] * len(cores)) + "wait"
            processes.pin(self.programs, cores)
            self.loops.start(["taskset", "-c", ",".join(map(str, cores)), "sh", "-c", loops])

    def end(self, phase):
        victims = self.victims(phase)
        if phase.kills():
            processes.kill(victims.values())
        if phase.kind in ("lose", "cut", "split"):
            network.heal()
        if phase.kind in ("lose", "wipe"):
            self.wipe(victims)
            self.start(victims)
        elif phase.kind == "restart":
            self.start(victims, self.new_command(phase.settings["ride-out"]))
        elif phase.kind == "slow" and victims:
            self.is_released.set()
            self.withholding.join()
        elif phase.kind == "starve" and victims:
            processes.kill([self.loops])
            processes.pin(self.programs, self.cores)

    def withhold(self, phase):
        """As a hypervisor does. Meanwhile this kernel acknowledges nothing to the other hosts."""
        others = [f"to {resolve(it)}" for it in self.fleet.computers if it != self.args.me]

        def span_s(name):
            return phase.settings[name] / 1e3 * random.uniform(0.5, 1.5)

        began, stopped_s = time.monotonic(), 0
        # Thousands of guests take long to signal, so that is done while their hosts are stopped.
        while not self.is_released.wait(span_s("runs-ms")):
            hosts, guests, stopped_at = list(filter(None, (it.pid() for it in self.programs))), [], time.monotonic()
            try:
                processes.send(hosts, signal.SIGSTOP)
                network.drop(others)
                guests = [guest for host in hosts for guest in processes.descendants(host)]
                processes.send(guests, signal.SIGSTOP)
                self.is_released.wait(stopped_at + span_s("withheld-ms") - time.monotonic())
            finally:
                processes.send(guests, signal.SIGCONT)
                try:
                    network.heal()
                finally:
                    processes.send(hosts, signal.SIGCONT)
            stopped_s += time.monotonic() - stopped_at
        self.results["withheld"].append([phase.at, round(stopped_s / (time.monotonic() - began), 2)])

    def restart(self, phase, host, had_settled):
        """A step that is not reached stays None."""
        times = {"phase": phase.at, "stopped": round(time.time(), 1), "exited": None, "ready": None}
        self.results["restarts"].append([phase.at, story := {"host": host, "had_settled": had_settled, **times}])
        with self.lock:
            self.down.add(host)
        self.hosts[host].signal(signal.SIGTERM)
        if not processes.wait_until(lambda: not self.hosts[host].pid(), PATIENCE_S):
            return self.trouble(f"host-{host} did not leave")
        story["exited"] = round(time.time(), 1)
        self.start([host])
        if processes.wait_until(lambda: get(self.fleet.address(host), "/healthz"), PATIENCE_S, 0.2):
            story["ready"] = round(time.time(), 1)

    def wipe(self, hosts):
        """Deleting gigabytes takes seconds, which are not the fleet's."""
        for host in hosts:
            with contextlib.suppress(FileNotFoundError):
                old = self.scratch / f"wiped-{host}-{time.time()}"
                (self.scratch / f"cache-{host}").rename(old)
                subprocess.Popen(["rm", "-rf", old])

    def check_silence(self, phase):
        """A connection across the cut must be neither made nor refused."""
        sides = {host in phase.victims for host in self.hosts}
        across = [it for it in range(self.fleet.size) if (it in phase.victims) not in sides]
        if across and phase.end - phase.at > 2:
            address, _, port = self.fleet.address(across[0], FIRST_PEER_PORT).partition(":")
            try:
                socket.create_connection((address, port), timeout=1).close()
                self.trouble(f"the cut leaks to host-{across[0]}")
            except TimeoutError:
                pass
            except OSError as error:
                self.trouble(f"the cut is not silent: {error}")

    def sample(self):
        with self.lock:
            running = [host for host in self.hosts if host not in self.down]
            ended = [host for host in running if not self.hosts[host].pid()]
        for host in ended:
            self.trouble(f"host-{host} ended by itself: {self.hosts[host].last_words()}")
        self.start(ended)
        pids = [self.hosts[host].pid() for host in running]
        readings = self.pool.map(read_metrics, map(self.fleet.slot, running))
        counters, gossip, states, readable = collections.Counter(), {}, {}, {}
        for host, pid, values in zip(running, pids, readings):
            if values and pid == self.hosts[host].pid():
                rises = self.rises(host, values)
                counters.update(rises)
                gossip[host] = rises.get("roost_gossip_sent_bytes_total", 0)
                states[host] = [int(values.get(name, 0)) for name in ("roost_ready", "roost_machines")]
                readable[host] = values
        peak_mb, largest = max(zip(map(take_peak_mb, pids), running), default=(0, None))
        explaining = {name: round(readable[largest].get(f"roost_{name}", 0)) for name in TAKING_MEMORY if largest in readable}
        return {
            "counters": {name: round(rise, 3) for name, rise in counters.items()},
            "gossip": gossip,
            "states": states,
            "peak_mb": peak_mb,
            "largest": {"host": largest, **explaining},
            **summarise(readable.values()),
        }

    def rises(self, host, values):
        """A host that this role started counts from zero, and any other from its first sample."""
        if host not in self.totals:
            self.results["earlier"].update({name: it for name, it in values.items() if it and NOTABLE.search(name)})
        before, self.totals[host] = self.totals.get(host, values), values
        rises = {name: it - before.get(name, 0) for name, it in values.items() if RISING.search(name)}
        rises = {name: int(it) if it % 1 == 0 else it for name, it in rises.items() if it > 0}
        if notable := {name: rise for name, rise in rises.items() if NOTABLE.search(name)}:
            self.results["notable"].append([round(time.time()), host, notable])
            turn = host, self.phase_before(time.time())
            if any(map(ALARMING.search, notable)) and self.excerpted[turn] < EXCERPTS:
                self.excerpted[turn] += 1
                lines = [it[:300] for it in self.hosts[host].tail(LOG_BYTES).splitlines()[1:] if not ROUTINE.search(it)]
                self.results["excerpts"].append([round(time.time()), host, "\n".join(lines[-EXCERPT_LINES:])])
        return rises


def read_metrics(slot):
    text = get(f"127.0.0.1:{FIRST_PORT + slot}", "/metrics") or b""
    return {name: float(value) for name, value in SERIES.findall(text.decode())}


def summarise(readings):
    def each(name):
        return [int(values.get(f"roost_{name}", 0)) for values in readings]

    return {
        "ready": sum(each("ready")),
        "members": min(each("gossip_live_members"), default=0),
        "machines": sum(each("machines")),
        "running": sum(each("machines_running")),
        "held": sum(each("requests_held")),
    }


def take_peak_mb(pid):
    """The most memory that a process has had since this was last asked."""
    with contextlib.suppress(OSError, TypeError):
        peak_kib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])
        with contextlib.suppress(OSError):
            Path(f"/proc/{pid}/clear_refs").write_text("5")
        return round(peak_kib * 1024 / 1e6, 1)
    return 0


def gauges(scratch: Path) -> dict[str, int]:
    return summarise([it for it in map(read_metrics, range(len(list(scratch.glob("host-*.pid"))))) if it])


def status(scratch):
    programs = [Program(scratch, path.stem) for path in scratch.glob("host-*.pid")]
    figures = gauges(scratch)
    ended = [f"; {it.name} has ended: {it.last_words()}" for it in programs if not it.pid()]
    words = ", ".join(f"{name} {figure}" for name, figure in figures.items())
    return f"{len(programs)} hosts: {words}" + "".join(ended[:1])
