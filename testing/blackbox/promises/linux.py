#!/usr/bin/env python3
"""Drives real Linux machines through calls and faults, and checks what their clients saw against journal/promises.md.

    linux.py --seed 1 --seconds 240 [--faults kill,term] [--calls flush,fork] [--history FILE]

Each machine runs guest.py, and has one client that sends it numbered steps through random hosts. Every answer has the
machine's whole history, so it shows what was lost. The seed picks the flags, calls and faults, but not the timing.
Exits with 0 if every promise held, 1 if one broke, and 2 if the run could not be set up. Late answers are only notes,
because they depend on the computer. Every host reaches the bucket through a Proxy.
"""
import argparse, itertools, re
from types import SimpleNamespace as Record
from rig import *

FAULTS = "kill power blink freeze term drain partition unplug outage lossy cache guest".split()
CALLS = "status flush suspend checkpoint restore fork reboot resize".split()
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--seed", type=int, default=1), parser.add_argument("--seconds", type=int, default=240)
parser.add_argument("--faults", default=",".join(FAULTS)), parser.add_argument("--calls", default=",".join(CALLS))
parser.add_argument("--fault-every", type=float, default=12), parser.add_argument("--call-every", type=float, default=8)
parser.add_argument("--cache-mib", type=int), parser.add_argument("--paused-mib", type=int), parser.add_argument("--history")
parser.add_argument("--machines", default="0,1,2,3", help="0 and 1 sleep after 1 s, 2 never, and 3 after 30 s; 1 and 3 have volumes")
parser.add_argument("--large", action="store_true", help="1 GiB machines or larger, which at times dirty 80 MiB of memory a second")
parser.add_argument("--backup", action="store_true", help="export under load, and import into an empty fleet at the end")
options = parser.parse_args()
dice, MEMORY = random.Random(options.seed), [1024, 3500] if options.large else [256, 320]
cache, paused = dice.choice([96, 400, 400]), dice.choice([0, 100, 1000])
flags = ["--cache-mib", options.cache_mib or cache, "--paused-mib", paused if options.paused_mib is None else options.paused_mib]
fleet, HOSTS, FOREVER = Fleet(linux=True, host_flags=flags), range(3), float("inf")
history = open(options.history or f"linux-{options.seed}.jsonl", "w", buffering=1)
checked, notes, broken, ids = collections.Counter(), collections.Counter(), [], itertools.count(1)
steps, faults, randoms, machines, stop = {}, [], set(), [], threading.Event()


def record(what, **fields):
    history.write(json.dumps({"at": round(now(), 3), "what": what, **fields}, default=repr) + "\n")


def check(promise, held, what):
    checked[promise] += 1
    if not held and (promise, what) not in broken:
        broken.append((promise, what)), record("BROKEN", promise=promise, why=what)
        print(f"{now():.1f} BROKEN {promise}: {what}", flush=True)


def note(kind, what):
    notes[kind] += 1
    record("note", kind=kind, why=what)


def faults_in(start, end, *kinds, host=None):
    return [f for f in faults if f.kind in kinds and f.start < end and f.end > start and host in (None, f"h{f.host}")]


def send(method, path, body=None, **more):
    reply = fleet.call(method, path, body, via=random.choice(fleet.hosts or HOSTS), timeout=40, **more)
    if reply.status == 503 and not faults_in(reply.sent, reply.done, "blink", "freeze"):
        checked["answer-in-time"] += 1
        if reply.seconds > 10.5:
            note("refused late", f"{path} {reply}")
    if reply.status >= 400:
        check("answer-shape", reply.json["error"]["code"] == reply.headers.get("roost-error"), f"{path} {reply}")
        check("never-404", reply.status != 404 or method == "DELETE", f"{path} {reply}")
        check("damage", reply.headers.get("roost-error") != "damaged", f"{path} {reply}")
    return reply


class Machine:
    def __init__(self, name, volume=False, origin=None):
        self.name, self.volume, self.origin, self.path = name, volume, origin, f"/v1/machines/{name}"
        self.dice, self.last, self.lives, self.committed = random.Random(f"{options.seed}{name}"), None, set(), set()
        self.saves, self.rewinds, self.checkpoints, self.top, self.gone = [], [], [], 0, threading.Event()
        self.audit, self.cpus = True, None

    def step(self, kind, rate=0):
        id, top, audit = next(ids), self.top, self.audit or self.dice.random() < .02
        step = steps[id] = Record(id=id, machine=self.name, kind=kind, sent=now(), done=FOREVER, fate="unknown")
        reply = send("POST", f"/{id}/{kind}/{rate}/{int(audit)}", to=self.name)
        seen = Record(**reply.json) if reply.status == 200 else None
        record("step", machine=self.name, id=id, kind=kind, sent=round(reply.sent, 3), via=reply.via, status=reply.status,
               epoch=reply.epoch, host=reply.host, wake=reply.wake, request=reply.headers.get("roost-request-id"),
               answer={**vars(seen), "chain": getattr(seen, "chain", [])[-4:], "volume": None} if seen else reply.body)
        if not seen:
            step.fate = "unknown" if reply.unknown else "refused"
            return time.sleep(.3)
        for promise, what in seen.wrong:
            check(promise, False, f"{self.name}: {what}")
        if not hasattr(seen, "chain"):
            return time.sleep(1)
        vars(step).update(fate="acknowledged", done=reply.done, epoch=reply.epoch, host=reply.host)
        vars(seen).update(vars(step))
        where, wall = f"{self.name}, step {id}, epoch {reply.epoch}", time.time() - now()
        checked["at-most-once"] += 1
        checked[f"(wake {reply.wake})"] += 1
        check("epoch-order", reply.epoch >= top, f"{where}: after epoch {top}")
        check("refusal-no-effect", all(steps[i].fate != "refused" for i in seen.chain), f"{self.name} took a refused step")
        check("linux-forks", seen.name == self.name and seen.random not in randoms, f"{where}: {seen.name}, {seen.random}")
        checked["linux-memory (clock)"] += 1
        if not reply.sent - 2 < seen.clock - wall < reply.done + 2:
            note("wrong clock", f"{where}: {seen.clock - wall - reply.sent:.1f} s, wake {reply.wake}")
        if kind == "volume":
            self.committed.add(id)
        if self.volume:
            check("volume-durable", seen.commits >= len(self.committed), f"{where}: {seen.commits} of {len(self.committed)} commits")
        if audit:
            checked["nothing-lost (audit)"] += 1
            check("linux-disks", self.committed <= set(seen.volume), f"{where}: lacks {sorted(self.committed - set(seen.volume))}")
            check("refusal-no-effect", all(steps[i].fate != "refused" for i in seen.volume), f"{self.name} committed a refused step")
        if self.last:
            self.follows(self.last, seen, where)
        elif self.origin:
            self.starts_from("fork", self.origin, self.origin.done, seen, where)
        self.audit = not self.last or self.last.epoch != seen.epoch or reply.wake != "none" and not audit
        self.last, self.top = seen, max(self.top, reply.epoch)
        self.lives.add(seen.life)
        return seen

    def starts_from(self, promise, point, since, seen, where):
        """`point` is a checkpoint or a fork, and `point.before` the last answer before it, in the same epoch."""
        booted, before = seen.life != point.before.life, point.before
        kept = ("sync", "lazy") if booted else ("sync", "lazy", "memory", "volume")
        lacks = [i for i in before.chain if steps[i].kind in kept and steps[i].fate == "acknowledged" and i not in seen.chain]
        later = [i for i in seen.chain if steps[i].sent > point.done and steps[i].machine == before.machine
                 and (promise == "fork" or steps[i].fate == "acknowledged" and steps[i].done < since)]
        check(promise, not lacks and not later, f"{where}: lacks steps {lacks[:9]}, has the later steps {later[:9]}, booted: {booted}")
        if not point.volume and not faults_in(since - 30, seen.done, "kill", "power", "freeze", "unplug", "cache", "guest") \
                and not [r for r in self.rewinds if r.kind == "reboot" and r.done > since]:
            check("memory-resumed", not booted, f"{where}: booted after a {promise}")

    def follows(self, a, b, where):
        lost = [steps[i] for i in set(a.chain) - set(b.chain) if steps[i].fate == "acknowledged"]
        booted, where = b.life not in self.lives, f"{where} after {a.epoch} on {a.host}"
        what = f"{where}: lost {sorted((s.id, s.kind) for s in lost)[:9]}, booted: {booted}"
        rewinds = [r for r in self.rewinds if r.done > a.sent and r.status not in (409, 503, 0)]
        acknowledged = [r for r in self.rewinds if r.status == 200 and a.sent < r.done < b.sent]
        if acknowledged and acknowledged[-1] is self.rewinds[-1]:
            rewind = acknowledged[-1]
            check(rewind.kind, b.epoch > rewind.before.epoch, f"{where}: the epoch did not rise")
            if rewind.kind == "restore":
                self.starts_from("restore", rewind.point, rewind.sent, b, where)
            else:
                check("reboot", b.life != rewind.before.life, f"{where}: its memory is not fresh")
                if rewind.cpus and self.cpus == rewind.cpus:
                    check("update", b.cpus == rewind.cpus, f"{where}: has {b.cpus} processors, not {rewind.cpus}")
        if a.epoch == b.epoch:
            check("one-host", a.host == b.host, f"{where}: answered by {b.host} too")
            return check("nothing-lost", not lost and a.life == b.life, what)
        if any(r.kind == "restore" for r in rewinds):
            return
        crashes = ("kill", "power", "freeze", "unplug", "lossy", "cache")
        own, other = faults_in(a.sent - 5, b.done, *crashes, host=a.host), faults_in(a.sent - 5, b.done, "guest", *crashes)
        record("transition", why=what, faults=other, seconds=b.done - a.done, age=max([a.done - s.done for s in lost], default=0))
        if not own:
            if rewinds:
                return check("reboot", not [s for s in lost if s.kind == "sync" or s.kind == "lazy" and not other], what)
            if other:
                return check("disk-flushed", not [s for s in lost if s.kind == "sync"], what)
            return check("back-only-on-crash", not lost and a.life == b.life, what)
        lost = [s for s in lost if s.kind in ("sync", "lazy") or not booted and not options.large]
        saves = [v for v in self.saves for s in lost if v.sent > s.done and s.epoch <= v.epoch <= a.epoch]
        moved = [s.id for s in lost if (s.host != a.host or s.machine != a.machine) and (s.kind == "sync" or not booted)]
        check("disk-flushed", not saves and not moved, f"{what}; saved by {saves[:1]}, or by a move: {moved[:5]}")
        check("disk-minute" if booted else "linux-crash", all(a.done - s.done < 60 + 5 * (s.kind == "lazy") for s in lost), what)
        checked["disk-moment"] += booted
        if booted and not self.volume and not rewinds and not options.large:
            note("booted after a crash, with no volume", what)
        if death := faults_in(a.done, b.done, "kill", "power", host=a.host):
            checked["failover"] += 1
            if b.done - death[0].start > 10 and a.done > death[0].start - 1:
                note("late failover", f"{where}: {b.done - death[0].start:.1f} s, booted: {booted}")

    def client(self):
        moods = [["memory"], ["memory", "lazy"], ["sync", "lazy"], ["sync"]] + [["volume"], ["volume", "sync", "lazy"]] * self.volume
        while not stop.is_set() and not self.gone.is_set():
            kinds, end = self.dice.choice(moods), now() + self.dice.choice([3, 10, 45])
            rate, gaps = self.dice.choice([0, 0, 4, 5, 20]), self.dice.choice([[.1], [.3], [.1, .1, 1, 1.2, 1.5, 3], [1, 1.1, 1.2, 2]])
            while now() < end and not stop.is_set() and not self.gone.is_set():
                self.step(self.dice.choice(kinds), rate), time.sleep(self.dice.choice(gaps))

    def call(self, kind, path, body=None, method="POST", **more):
        reply = send(method, self.path + path, body, **more)
        record("call", machine=self.name, kind=kind, body=body, reply=reply)
        return reply

    def operate(self, kind):
        before = self.last
        exactly = {"headers": {"Roost-If-Epoch": str(before.epoch)}}
        if kind == "status":
            reply = self.call(kind, "", method="GET")
            if reply.status == 200 and reply.json["state"] in ("paused", "asleep"):
                self.saves.append(Record(kind=reply.json["state"], sent=reply.sent, epoch=reply.json["epoch"]))
        elif kind in ("flush", "suspend", "checkpoint"):
            reply = self.call(kind, "/checkpoints", **exactly) if kind == "checkpoint" else self.call(kind, "/" + kind)
            if reply.status in (200, 201):
                self.saves.append(Record(kind=kind, sent=reply.sent, epoch=reply.epoch))
            if reply.status == 201:
                check("if-epoch", reply.epoch == before.epoch, f"{self.name}: {reply} for epoch {before.epoch}")
                self.checkpoints.append(Record(id=reply.json["id"], before=before, done=reply.done, volume=self.volume))
                if len(self.checkpoints) > 3:
                    self.call("forget", "/checkpoints/" + self.checkpoints.pop(self.dice.randrange(3)).id, method="DELETE")
        elif kind == "reboot" or kind == "restore" and self.checkpoints:
            point = kind == "restore" and self.dice.choice(self.checkpoints)
            rewind = Record(kind=kind, point=point, before=before, sent=now(), done=FOREVER, status=None, cpus=self.cpus)
            self.rewinds.append(rewind)
            reply = self.call(kind, "/" + kind, {"checkpoint": point.id} if point else None)
            rewind.status, rewind.done = reply.status, reply.done + 30 * reply.unknown
            while now() < rewind.done and not stop.wait(1):
                pass
        elif kind == "resize":
            sizes = {"cpus": self.dice.choice([1, 2]), "memory_mib": self.dice.choice(MEMORY), "disk_mib": 2048 + int(now())}
            self.cpus = None
            self.cpus = self.call(kind, "", sizes, method="PATCH").status == 200 and sizes["cpus"]
        elif kind == "fork" and forking.acquire(blocking=False):
            for old in [m for m in machines if m.origin and m is not self]:
                old.gone.set(), old.threads[0].join(), old.threads[1].join(), machines.remove(old)
                fleet.insist("DELETE", old.path)
            point, name = self.dice.choice([None, None, *self.checkpoints[-1:]]), f"fork{next(ids)}"
            reply = self.call(kind, "/fork", {"name": name, **({"checkpoint": point.id} if point else {})}, **exactly)
            if reply.status == 201:
                Machine(name, origin=point or Record(before=before, done=reply.done, volume=self.volume)).run()
            forking.release()

    def operator(self):
        while not stop.wait(self.dice.expovariate(1 / options.call_every)) and not self.gone.is_set():
            if self.last and options.calls:
                self.operate(self.dice.choice([c for c in options.calls.split(",") for _ in range(1 if c == "reboot" else 2)]))

    def run(self):
        self.threads = [threading.Thread(target=task, daemon=True) for task in (self.client, self.operator)]
        [thread.start() for thread in self.threads], machines.append(self)


def inflict(kind, host):
    fault = Record(kind=kind, host=host, start=now(), end=FOREVER)
    faults.append(fault), record("fault", kind=kind, host=host)
    others, proxy, passes = [h for h in HOSTS if h != host], proxies[host], lambda method, path, body, send: send()
    if kind in ("kill", "power", "term"):
        if kind == "term":
            check("drain", fleet.terminate(host, 180) == 0, f"h{host} left with a failure")
        else:
            fleet.kill(host, power_cut=kind == "power")
        for earlier in faults:
            earlier.end = min(earlier.end, now()) if earlier.host == host else earlier.end
        time.sleep(dice.choice([0, 3, 8]))
        given(start_host(host), "a host did not start again")
    elif kind in ("blink", "freeze", "outage"):
        with fleet.frozen("bucket" if kind == "outage" else host):
            time.sleep(.8 if kind == "blink" else dice.choice([3, 6, 15]))
    elif kind == "drain":
        fleet.call("POST", f"/v1/hosts/h{host}/drain"), time.sleep(dice.choice([1, 10]))
        fleet.insist("DELETE", f"/v1/hosts/h{host}/drain")
    elif kind == "partition":
        with fleet.cut([host], others, both_ways=dice.random() < .7):
            time.sleep(dice.choice([4, 15]))
    elif kind in ("unplug", "lossy"):
        def lossy(method, path, body, send):
            luck = random.random()
            return None if luck < .05 else (send(), None)[1] if luck < .25 else (time.sleep(2 * (luck < .3)), send())[1]
        proxy.rule = lossy if kind == "lossy" else lambda *_: time.sleep(3)
        time.sleep(dice.choice([5, 15]))
        proxy.rule = passes
    elif kind == "guest":
        for pid in descendants(fleet.processes[host].pid):
            with contextlib.suppress(OSError):
                if "qemu" in Path(f"/proc/{pid}/comm").read_text() and dice.random() < .6:
                    os.kill(pid, signal.SIGKILL)
    elif kind == "cache":
        for path in (fleet.dir / f"cache-{host}").glob("*"):
            how, size = dice.choice(["delete", "truncate", "flip", "swap"]), path.stat().st_size
            with open(path, "r+b") as file:
                path.unlink() if how == "delete" else file.truncate(size // 3) if how == "truncate" else None
                for _ in range(2000 * (how in ("flip", "swap") and size > 0)):
                    data = b"\x55" if how == "flip" else os.pread(file.fileno(), 4096, random.randrange(size) & ~4095)
                    os.pwrite(file.fileno(), data, random.randrange(size) & (~0 if how == "flip" else ~4095))
    fault.end = min(fault.end, now() + (60 if kind == "cache" else 0))
    record("healed", kind=kind, host=host)
    for h in HOSTS:
        check("host-survives", fleet.processes[h].poll() is None, f"h{h} exited: {fleet.log(h)[-400:]}")


def set_up(index):
    machine = Machine(f"m{index}", volume=index % 2 == 1)
    if machine.volume:
        fleet.insist("POST", "/v1/volumes", {"name": f"v{index}", "size_mib": 128})
    fleet.insist("POST", "/v1/machines", {"name": machine.name, "image": "base", "idle_timeout_ms": [1000, 1000, 0, 30000][index],
                                          "memory_mib": MEMORY[0], "cpus": machine.dice.choice([1, 2]),
                                          "volume": f"v{index}" if machine.volume else None})
    copied = fleet.cli("cp", Path(__file__).with_name("guest.py"), machine.name + ":")
    given(copied.returncode == 0, copied.stderr)
    fleet.insist("PUT", machine.path + "/service", {"command": "python3 guest.py"})
    given(until(lambda: machine.step("sync"), 90), f"{machine.name} did not answer: {fleet.cli('logs', machine.name)}")
    given(fleet.insist("POST", machine.path + "/flush").status == 200, "no flush")
    return machine


def finish(machine):
    machine.audit = True
    check("all-answer", until(lambda: machine.step("sync"), 90), f"{machine.name}: {fleet.cli('logs', machine.name).stdout[-1500:]}")
    fleet.insist("DELETE", machine.path + "/service")
    script = "sleep 1; dmesg | grep -iE 'error|corrupt|bug:|segfault'; sync; mount -o remount,ro /; e2fsck -fn /dev/vda; " + \
             "umount /volume && e2fsck -fn /dev/vdb" * machine.volume
    said = fleet.cli("exec", "-u", "root", machine.name, "--", "bash", "-c", script)
    record("e2fsck", machine=machine.name, said=said.stdout + said.stderr)
    complaints = [line for line in said.stdout.splitlines() if re.search(r"\? no|rror|orrupt|BUG|segfault", line)]
    check("linux-disks (e2fsck)", "Pass 5" in said.stdout and not complaints, f"{machine.name}: {said.stdout[-900:]} {said.stderr[-200:]}")


def back_up():
    """Exports under load. Notes what each volume had been promised to hold by then."""
    time.sleep(options.seconds * .7)
    backup.committed = {m.name: set(m.committed) for m in machines if not m.origin}
    said = fleet.cli("export", backup.path, *backup.committed, *fleet.store, timeout=400)
    backup.done, backup.whole = now(), said.returncode == 0
    check("export", backup.whole, said.stdout + said.stderr[-400:])


def bring_back():
    """Imports into an empty fleet, and reads everything back."""
    [fleet.kill(host, power_cut=True) for host in HOSTS]
    fleet.store[1] += "/again"
    fleet.kill("bucket"), shutil.rmtree(fleet.dir / "bucket"), fleet.start_bucket()
    said = fleet.cli("import", backup.path, *fleet.store, timeout=400)
    check("import", said.returncode == 0 and fleet.start_host(0), said.stdout + said.stderr[-400:])
    for name, committed in backup.committed.items():
        machine = Machine(name, volume=name in ("m1", "m3"))
        machine.committed = committed
        finish(machine)
        check("export", machine.last and all(steps[i].sent < backup.done for i in machine.last.chain if i < backup.next), f"{name} is too new")
        fleet.insist("DELETE", machine.path)


def crashed(arguments):
    traceback.print_exception(arguments.exc_value), print("not set up: the checker failed", flush=True), os._exit(2)


with fleet:
    threading.excepthook, forking, proxies = crashed, threading.Lock(), [Proxy(host) for host in HOSTS]
    start_host = lambda host: fleet.start_host(host, endpoint=proxies[host].endpoint)
    given(all(in_parallel(start_host, HOSTS)), "a host did not start")
    record("start", options=vars(options), flags=flags, wall=time.time() - now())
    [machine.run() for machine in in_parallel(set_up, map(int, options.machines.split(",")))]
    end, backup = now() + options.seconds, Record(path=fleet.dir / "backup.tar", whole=False)
    (exporter := threading.Timer(0, back_up if options.backup else int)).start()
    while time.sleep(dice.uniform(0, 2 * options.fault_every)) or now() < end:
        if options.faults:
            busy = [int(m.last.host[1:]) for m in machines if m.last]
            inflict(dice.choice(options.faults.split(",")), busy[int(dice.random() * len(busy))])
    exporter.join(), stop.set()
    for _ in range(2):
        [thread.join() for machine in list(machines) for thread in machine.threads]
    in_parallel(finish, machines)
    fsck = fleet.cli("fsck", *fleet.store, timeout=300)
    check("bucket-sound", fsck.returncode == 0, fsck.stdout[-900:] + fsck.stderr[-300:])
    if backup.whole:
        backup.next = next(ids)
        bring_back()
    for host in HOSTS:
        check("host-survives", "panicked" not in fleet.log(host), f"h{host} panicked")
        Path(history.name).with_suffix(f".h{host}.log").write_text(fleet.log(host))
    print("flags:", *flags, "\nfaults:", dict(collections.Counter(f.kind for f in faults)))
    print("steps:", dict(collections.Counter(s.fate for s in steps.values())), "\nchecked:", dict(sorted(checked.items())))
    print("notes:", dict(notes), f"\nload average: {os.getloadavg()[1]:.0f}")
    verdict(not broken, f"{len(broken)} broken: {sorted({promise for promise, _ in broken})}")
