"""Faults that any workload can use. Each is a method that takes a host, lasts some seconds, and writes itself down.

Only a crash, `cache_gone` and `zone_cut_off` may cost a guest its unsaved state. The promises excuse no loss for the others.
Restarts are in restarts.py.
"""
import contextlib, os, random, shutil, signal, subprocess, time
from pathlib import Path
from clock import Clock
from link import Link
from restarts import Restarts
from rig import SECRETS, descendants, given, in_parallel, now, send_signal

UNPRIVILEGED = ["setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice"]
NEED_LINKS = {"slow_link", "narrow_link", "slow_split", "slow_listings", "bad_listings"}
ZONES = 3
OLD_KEY, NEW_KEY = SECRETS["ROOST_CLUSTER_KEY"], "rig-second-cluster-key-0123456789abcdef012345"
PASSES = ({}, {"ROOST_CLUSTER_KEY_ALSO": NEW_KEY}, {"ROOST_CLUSTER_KEY": NEW_KEY, "ROOST_CLUSTER_KEY_ALSO": OLD_KEY}, {"ROOST_CLUSTER_KEY": NEW_KEY})
FORMATS = {"ROOST_MAX_FORMAT": "7"}, {"ROOST_MAX_FORMAT": "7"}, {}, {}  # The passes of a rotation of the key are upgrades too.


def threads_of(root):
    found = []
    for pid in descendants(root):
        with contextlib.suppress(OSError):
            found += map(int, os.listdir(f"/proc/{pid}/task"))
    return found


class Faults(Restarts):
    def __init__(self, fleet, write_down, seed, hosts, kinds, proxied=False):
        """`kinds` names the faults that will be used, since some need hosts that were started in a special way."""
        self.fleet, self.write_down, self.random, self.hosts, self.kinds = fleet, write_down, random.Random(seed), range(hosts), set(kinds)
        self.proxied = proxied or bool(self.kinds & NEED_LINKS)
        self.links, self.decks = [Link(host) for host in self.hosts], {}
        self.passes, self.secrets = [0 for _ in self.hosts], {}
        self.clocks = [Clock(fleet.dir, host) for host in self.hosts] if "wrong_clock" in self.kinds else None

    @contextlib.contextmanager
    def fault(self, kind, hosts=(), **facts):
        start = now()
        yield facts
        self.write_down(fault=kind, hosts=list(hosts), start=start, end=now(), **facts)

    def wait(self, least, most):
        time.sleep(self.random.uniform(least, most))

    def deal(self, *choices):
        """One of the choices. None comes again before all have come, so that a short run meets most of them."""
        if not self.decks.get(choices):
            self.decks[choices] = self.random.sample(choices, len(choices))
        return self.decks[choices].pop()

    def cache_folder(self, host):
        return self.fleet.dir / f"cache-{host}"

    def launch(self, host):
        if self.kinds & {"cache_full", "cache_full_at_start"} and not os.path.ismount(folder := self.cache_folder(host)):
            folder.mkdir(exist_ok=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "none", folder], check=True)
        env = dict(self.clocks[host].env if self.clocks else (), **self.secrets)
        if "roll" in self.kinds:  # A host that crashes in an upgrade comes back upgraded, since the format may rise while it is away.
            env.update(**PASSES[self.passes[host]], **FORMATS[max(self.passes)])
        if any(kind.startswith("zone_") for kind in self.kinds):
            env["ROOST_ZONE"] = f"z{host % ZONES}"
        return self.fleet.start_host(host, endpoint=self.proxied and self.links[host].endpoint, env=env, binary=self.binary(host),
                                     prefix=UNPRIVILEGED if self.kinds & {"starve_hard", "starve_all"} else ())

    def start(self, host):
        with self.fault("start", [host]):
            deadline = now() + 240
            while not self.launch(host):
                given(now() < deadline, f"h{host} does not start")
                self.write_down(note="no-start", host=host, at=now(), text=self.fleet.log(host)[-400:])
                self.fleet.kill(host), time.sleep(1)

    def revive(self, key):
        """Writes down that a process has exited by itself, and starts it again."""
        if (status := self.fleet.processes[key].poll()) is not None:
            self.write_down(note="exit", host=key, at=now(), status=status, text=self.fleet.log(key)[-600:])
            self.fleet.start_bucket() if key == "bucket" else self.start(key)

    # Crashes and moves

    def kill(self, host, power_cut=False):
        with self.fault("power" if power_cut else "kill", [host]):
            self.fleet.kill(host, power_cut)
        self.wait(0, 5), self.start(host)

    def power(self, host):
        self.kill(host, power_cut=True)

    def term(self, host):
        with self.fault("term", [host]) as facts:
            try:
                facts["status"] = self.fleet.terminate(host, 120)
            except subprocess.TimeoutExpired:
                with self.fault("kill", [host]):
                    self.fleet.kill(host)
        self.wait(0, 2), self.start(host)

    def roll(self, _):
        """One step of a rolling restart, which gives a host the settings of the next pass. It must be the only fault at that time."""
        host = self.deal(*self.hosts)
        self.passes[host] = min(self.passes[host] + 1, len(PASSES) - 1)
        self.term(host)
        self.write_down(note="rolled", passes=self.passes, at=now(), fleet=self.fleet.cli("fleet", "show", *self.fleet.store).stdout)

    def drain(self, host):
        with self.fault("drain", [host]):
            self.fleet.call("POST", f"/v1/hosts/h{host}/drain"), self.wait(4, 10)
            self.fleet.insist("DELETE", f"/v1/hosts/h{host}/drain", via=host)

    def isolate(self, host):
        with self.fault("split", [host]), self.fleet.cut([host], [other for other in self.hosts if other != host]):
            self.wait(4, 12)

    def stop_guests(self, host):
        """The host's Linux guests are too busy to do anything."""
        guests = []
        for pid in descendants(self.fleet.processes[host].pid):
            with contextlib.suppress(OSError):
                if "qemu" in (stat := Path(f"/proc/{pid}/stat").read_text()) and ") T" not in stat:
                    guests.append(pid)
        with self.fault("guest_stop", [host]):
            send_signal(guests, signal.SIGSTOP), self.wait(6, 14), send_signal(guests, signal.SIGCONT)

    def wipe(self, _=None):
        """Every host loses its power and its cache."""
        with self.fault("power", self.hosts):
            in_parallel(lambda host: self.fleet.kill(host, power_cut=True), self.hosts)
        in_parallel(self.start, self.hosts)

    # Zones

    def zone_and_rest(self, host):
        zone = [other for other in self.hosts if other % ZONES == host % ZONES]
        return zone, [other for other in self.hosts if other not in zone]

    def stay_lost(self, zone, since):
        self.wait(15, 25)
        self.write_down(note="zone-lost", hosts=zone, start=since, end=now())

    def zone_silent(self, host):
        """The host's zone loses its power, so that not even a reset comes from there."""
        zone, rest = self.zone_and_rest(host)
        with contextlib.ExitStack() as stack:
            with self.fault("power", zone):
                stack.enter_context(self.fleet.cut(zone, [*rest, "bucket"]))
                since = now()
                in_parallel(lambda host: self.fleet.kill(host, power_cut=True), zone)
            self.stay_lost(zone, since)
        in_parallel(self.start, zone)

    def zone_cut_off(self, host):
        """The host's zone runs on, and its clients reach it, but it reaches neither the bucket nor another zone."""
        zone, rest = self.zone_and_rest(host)
        with self.fault("cut_bucket", zone), self.fault("split", zone), self.fleet.cut(zone, [*rest, "bucket"]):
            self.stay_lost(zone, now())

    def zone_split(self, host):
        """The host's zone reaches the bucket, but no other zone."""
        zone, rest = self.zone_and_rest(host)
        with self.fault("split", zone), self.fleet.cut(zone, rest):
            self.wait(6, 14)

    # The way to the bucket

    def slow_link(self, host):
        """Every call of one host is answered, but takes from a third to two thirds of the shortest lease."""
        seconds, outward = self.deal(0.8, 1.1, 1.5), self.deal(0, 0.5, 1)
        with self.fault("slow_link", [host], seconds=seconds, outward=outward):
            with self.links[host].changed(outward_s=seconds * outward, homeward_s=seconds * (1 - outward)):
                self.wait(15, 25)

    def slow_split(self, host):
        """The bucket is slow for all hosts alike, while one is cut off from its peers."""
        with self.fault("slow_link", self.hosts, seconds=0.6), contextlib.ExitStack() as stack:
            for link in self.links:
                stack.enter_context(link.changed(outward_s=0.3, homeward_s=0.3))
            self.wait(1, 3), self.isolate(host), self.wait(1, 3)

    def narrow_link(self, host):
        """One host has little bandwidth, and a machine there is suspended with some 15 s of memory to upload."""
        mib_s, in_order = self.deal((1, 0), (4, 1), (6, 1))
        name = self.ballast(host, 15 * mib_s)
        with self.fault("narrow_link", [host], mib_s=mib_s, in_order=in_order), self.links[host].changed(mib_s=mib_s, in_order=in_order):
            began = now()
            reply = self.fleet.insist("POST", f"/v1/machines/{name}/suspend", via=host, seconds=60, timeout=60) if name else self.wait(10, 15)
        if name:
            self.write_down(note="ballast", host=host, mib=15 * mib_s, mib_s=mib_s, in_order=in_order, status=reply.status, start=began, end=reply.done)
            self.fleet.insist("DELETE", f"/v1/machines/{name}")

    def ballast(self, host, mib):
        """The name of a new probe on that host with so much unsaved memory, or None if none was placed there."""
        for _ in range(30):
            name = f"ballast{self.random.getrandbits(40)}"
            made = self.fleet.insist("POST", "/v1/machines", {"name": name, "memory_mib": mib + 1, "idle_timeout_ms": 0})
            work = {"write": [{"space": "memory", "page": 16, "count": mib * 256, "seed": self.random.getrandbits(50)}]}
            if made.status == 201 and made.json["host"] == f"h{host}" and self.fleet.insist("POST", "/work", work, to=name).status == 200:
                return name
            self.fleet.insist("DELETE", f"/v1/machines/{name}")

    def listings(self, host, **settings):
        hosts = self.random.choice([[host], self.hosts])
        with self.fault("listings", hosts, **settings):
            for other in hosts:
                self.links[other].set(**settings)
            self.wait(6, 15)
            for other in hosts:
                self.links[other].set(**dict.fromkeys(settings, 0))

    def slow_listings(self, host):
        self.listings(host, listing_s=self.deal(1, 3, 6))

    def bad_listings(self, host):
        self.listings(host, listing_errors=self.deal(0.1, 0.3, 0.6))

    # The cache

    def cache_stall(self, host):
        """Each read and write of the cache's file takes seconds, as on a failing disk."""
        files = [word for path in self.cache_folder(host).glob("*") for word in ("-P", path)]
        calls, seconds = "pread64,preadv,preadv2,pwrite64,pwritev,pwritev2,fallocate", self.deal(2, 5, 15)
        if files:
            with self.fault("cache_stall", [host], seconds=seconds):
                strace = subprocess.Popen(["strace", "-fqqo", "/dev/null", "-p", str(self.fleet.processes[host].pid), *files,
                                           f"--trace={calls}", f"--inject={calls}:delay_enter={seconds}s"], stderr=subprocess.DEVNULL)
                self.wait(12, 20), strace.kill(), strace.wait()

    def cache_full(self, host):
        """Something else fills the disk of the cache, and it stays full."""
        folder = self.cache_folder(host)
        with self.fault("cache_full", [host]):
            while subprocess.call(["mount", "-o", f"remount,size={max(shutil.disk_usage(folder).used, 4096)}", folder], stderr=subprocess.DEVNULL):
                time.sleep(0.01)  # The host wrote more meanwhile.

    def cache_full_at_start(self, host):
        """Another host starts again on a disk with no room at all, and is then given this host's machines."""
        other, *rest = [other for other in self.hosts if other != host]
        with self.fault("term", [other]) as facts:
            facts["status"] = self.fleet.terminate(other)
        shutil.rmtree(self.cache_folder(other), ignore_errors=True)
        (self.cache_folder(other) / "filler").write_bytes(bytes(4096))
        self.cache_full(other), self.start(other)
        with self.fault("drain", [host, *rest]):
            for method in "POST", "DELETE":
                for leaving in *rest, host:
                    self.fleet.insist(method, f"/v1/hosts/h{leaving}/drain", via=leaving)
                time.sleep(10 * (method == "POST"))

    def cache_gone(self, host):
        """The cache is deleted, with its folder unless that is a mount."""
        with self.fault("cache", [host]):
            shutil.rmtree(self.cache_folder(host), ignore_errors=True)

    # The computer

    def wrong_clock(self, host):
        """The wall clock jumps, and stays wrong. It is put right only if it is further out than S3 allows."""
        offset_s = self.deal(-1, 1) * self.deal(30, 600, 800, 1200, 86400 * 400)
        with self.fault("clock", [host], offset_s=offset_s):
            self.clocks[host].set(offset_s), self.wait(8, 14)
            if abs(offset_s) > 900:
                self.clocks[host].set(0)

    def starve_hard(self, host):
        """The host may not raise its threads' priority, and they get the lowest."""
        with self.starved([host], niceness=19, loops=self.deal(1, 4, 16)):
            self.wait(10, 20)

    def starve_all(self, host):
        """All hosts share one busy core, and meanwhile one is cut off from the others."""
        with self.starved(self.hosts, niceness=10, loops=self.deal(6, 12)):
            self.wait(2, 4), self.isolate(host), self.wait(6, 10)

    @contextlib.contextmanager
    def starved(self, hosts, niceness, loops):
        def confine(cores, niceness):
            for thread in (thread for host in hosts for thread in threads_of(self.fleet.processes[host].pid)):
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(thread, cores), os.setpriority(os.PRIO_PROCESS, thread, niceness)
        cores = os.sched_getaffinity(0)
        with self.fault("starve", hosts, spinners=loops, niceness=niceness):
            spinners = [subprocess.Popen(["taskset", "-c", str(max(cores)), "sh", "-c", "while :; do :; done"]) for _ in range(loops)]
            confine({max(cores)}, niceness)
            yield
            for spinner in spinners:
                spinner.kill(), spinner.wait()
            confine(cores, 0), confine(cores, 0)  # The second time finds the threads that began during the first.

    def close(self):
        for host in self.hosts:
            if os.path.ismount(self.cache_folder(host)):
                subprocess.run(["umount", "--lazy", self.cache_folder(host)])
