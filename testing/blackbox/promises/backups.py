#!/usr/bin/env python3
"""Runs exports and imports that overlap, repeat and are interrupted, beside machines that are written all the while.

Between exports the fleet's bucket is put back from a copy, or machines are deleted and imported again. At the end every
export that succeeded is checked, imported into an empty prefix, and read back.
"""
import itertools, os, random, re, shutil, subprocess, threading, time
from judge import INF
from link import Link
from record import seed_of
from rig import PORT, ROOST, SECRETS, given, in_parallel, now, until
from trial import Trial, Verdict, main

PAGES, NAMES, STORE = 400, ["m0", "m1", "m2"], f"127.9.255.2:{PORT}"


class Backups(Trial):
    LINUX, HOSTS, FAULTS, PAUSE_S = False, 2, "kill term", 15

    @staticmethod
    def add_options(parser):
        parser.add_argument("--interrupt", action="store_true", help="between exports, only kill imports and run them again")

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.slow = Link(self.HOSTS)
        self.slow.serve()

    def clients(self):
        self.store = subprocess.Popen([ROOST, "bucket", "--listen", STORE, "--dir", self.fleet.dir / "backups"], env={**os.environ, **SECRETS}, stderr=subprocess.DEVNULL)
        self.backups = {"file": [self.fleet.dir / "backup.tar"], "bucket": ["s3://roost/backup", "--backup-endpoint", f"http://{STORE}"]}
        self.exports, self.seeds = [], itertools.count(1)
        for name in NAMES:
            self.fleet.insist("POST", "/v1/volumes", {"name": f"v{name}", "size_mib": 4})
            given(self.fleet.insist("POST", "/v1/machines", {"name": name, "volume": f"v{name}", "idle_timeout_ms": 0}).status == 201, "no machine")
        self.with_no_host(lambda: shutil.copytree(self.fleet.dir / "bucket", self.fleet.dir / "copy"))
        return [self.operator]

    def operator(self):
        for upset in itertools.cycle([self.interrupt_imports] if self.options.interrupt else [self.put_back, self.import_again, self.import_again]):
            self.export_under_load()
            if self.stop.is_set():
                return
            upset()

    def roost(self, op, backup, *arguments, slow=False, limit_s=100, store=None, **facts):
        """One run of `roost export` or `roost import`, which is killed after its limit."""
        store = store or [*self.fleet.store[:3], self.slow.endpoint if slow else self.fleet.store[3]]
        sent, said, status = now(), "", -1
        try:
            run = self.fleet.cli("export" if op == "export" else "import", *self.backups[backup], *arguments, *store, timeout=limit_s)
            said, status = run.stdout + run.stderr, 200 if run.returncode == 0 else 400
        except subprocess.TimeoutExpired:
            pass
        if op == "export" and status == 200:
            facts["number"] = int(re.search(r"export (\d+)", said)[1])
            self.exports.append((backup, facts["number"]))
        self.write_down(op=op, backup=backup, sent=sent, done=now(), status=status, said=said[-400:], limit_s=limit_s, **facts)
        return status == 200

    def write(self, name):
        """Fills the root disk and the volume from one seed, and flushes."""
        seed = next(self.seeds)
        work = {"write": [{"space": space, "page": 0, "count": PAGES, "seed": seed} for space in ("disk", "volume")]}
        reply = self.record("write", name, self.fleet.call("POST", "/work", work, to=name, via=self.via()), seed=seed, json=None)
        return reply.status == 200 and self.call("flush", name, "POST", f"/v1/machines/{name}/flush", headers={"Roost-If-Epoch": str(reply.epoch)},
                                                 seed=seed, json=None).status == 200

    def export_under_load(self):
        done = threading.Event()

        def writer(name):
            while not done.wait(random.uniform(0.1, 1)):
                self.write(name)

        def exporter(backup):
            time.sleep(random.uniform(0, 0.5))
            self.roost("export", backup, slow=random.random() < 0.4, limit_s=random.choice([100, 100, 100, random.uniform(0.05, 1)]))
        in_parallel(lambda name: until(lambda: self.write(name), 30, 1), NAMES)
        self.slow.set(outward_s=0.03)
        in_parallel(exporter, self.backups)  # Of a quiet fleet, so that the same keys come up again once the bucket is put back.
        writers = [threading.Thread(target=writer, args=[name]) for name in NAMES]
        for thread in writers:
            thread.start()
        in_parallel(exporter, ["file", "bucket", random.choice(list(self.backups))])
        done.set()
        for thread in writers:
            thread.join()

    def with_no_host(self, task):
        with self.one_fault:
            in_parallel(self.fleet.terminate, range(self.HOSTS)), self.fleet.kill("bucket")
            task()
            self.fleet.start_bucket(), in_parallel(self.faults.start, range(self.HOSTS))

    def put_back(self):
        def swap():
            shutil.rmtree(self.fleet.dir / "bucket"), shutil.copytree(self.fleet.dir / "copy", self.fleet.dir / "bucket")
        self.with_no_host(swap)
        self.write_down(note="reset", at=now())

    def import_again(self):
        """A slow import runs while a quick one brings the machine back, the machine is deleted, and another brings it back again."""
        name, (backup, number) = random.choice(NAMES), random.choice(self.exports)
        if not self.roost("check", backup, "--check", "--export", number, number=number):
            return
        bring = lambda **how: self.roost("import", backup, name, "--export", number, name=name, **how)
        delete = lambda path: until(lambda: self.fleet.insist("DELETE", path).status == 204, 3, 0.5)
        delete(f"/v1/machines/{name}"), delete(f"/v1/volumes/v{name}")
        self.slow.set(outward_s=random.choice([0.2, 0.4, 0.7]))
        (slow := threading.Thread(target=bring, kwargs={"slow": True})).start()
        time.sleep(random.uniform(0, 10) * self.slow["outward_s"])
        bring(limit_s=random.choice([100, 100, random.uniform(0.05, 0.5)])), bring()
        delete(f"/v1/machines/{name}"), bring()
        slow.join()
        if not until(lambda: self.fleet.insist("GET", f"/v1/machines/{name}").status == 200, 5, 1):
            self.fleet.insist("DELETE", f"/v1/volumes/v{name}")
            self.write_down(note="last-import", name=name, held=bring())
        self.write_down(note="reset", at=now(), name=name)
        self.read("imported", name, self.via, backup=backup, number=number)
        self.insist(lambda: self.call("unvolume", name, "DELETE", f"/v1/volumes/v{name}"))

    def interrupt_imports(self):
        """Everything is deleted. An import of it all is killed once or twice, at any point of its course, and is then run again."""
        backup, number = random.choice(self.exports)
        bring = lambda op, **how: self.roost(op, backup, "--export", number, number=number, **how)
        self.slow.set(outward_s=0.05)
        for tries in 0, 1, 1, 2, 1:
            if tries and self.stop.is_set():
                return
            for path in [f"/v1/machines/{name}" for name in NAMES] + [f"/v1/volumes/v{name}" for name in NAMES]:
                until(lambda: self.fleet.insist("DELETE", path).status in (204, 404), 10, 0.5)
            if not tries:
                began = now()
                bring("rerun", slow=True)
                whole_s = now() - began
            elif not any(bring("import", slow=True, limit_s=whole_s * self.faults.deal(0.3, 0.5, 0.6, 0.7, 0.8, 0.9, 0.95)) for _ in range(tries)):
                bring("rerun", interrupted=True)
            self.write_down(note="reset", at=now())
            for name in NAMES:
                self.read("imported", name, self.via, backup=backup, number=number)
                self.insist(lambda: self.call("unvolume", name, "DELETE", f"/v1/volumes/v{name}"))

    def read(self, op, name, via, **facts):
        """Writes down the seeds that each disk's pages came from."""
        seeds, deadline = {}, now() + 45  # Hosts find what was imported within about half a minute.
        for space in "disk", "volume":
            while (reply := self.fleet.call("GET", f"/{space}/0?count={PAGES}", to=name, via=via())).status != 200 and now() < deadline:
                time.sleep(0.5)
            seeds[space] = sorted({seed_of(reply.body[page * 4096:][:4096], page) for page in range(0, PAGES, 7)}) if reply.status == 200 else None
        self.record(op, name, reply, seeds=seeds, **facts)

    def finish(self):
        """Each export gets a prefix and a host of its own, in the backups' store."""
        for host, (backup, number) in enumerate(self.exports, self.HOSTS):
            fleet = ["--bucket", f"s3://roost/restored{host}", "--bucket-endpoint", f"http://{STORE}"]
            if all(self.roost(op, backup, *flags, "--export", number, store=fleet, number=number) for op, flags in (("check", ["--check"]), ("restore", []))):
                usual, self.fleet.store = self.fleet.store, fleet
                given(self.fleet.start_host(host), "no host started on what was imported")
                in_parallel(lambda name: self.read("restored", name, lambda: host, backup=backup, number=number), NAMES)
                self.fleet.kill(host)
                self.fleet.store = usual
        self.store.terminate()


class BackupsVerdict(Verdict):
    NEEDS = ["K2", "K3", "import"]

    def judge(self):
        exports = [op for op in self.of(None, "export") if op.ok]
        self.export = {(op.backup, op.number): op for op in exports}
        self.expect("export", len(self.export) == len(exports), "two exports have one number", [(op.backup, op.number) for op in exports])
        for op in self.of(None, "check", "restore"):
            self.expect("K1", op.ok, "an export that succeeded cannot be imported", op)
        for op in self.of(None, "export", "import"):
            self.expect("export" if op.op == "export" else "import", not op.unknown or op.limit_s < 100, "it did not end", op)
        for op in self.of(None, "restored", "imported"):
            self.expect("import", None not in op.seeds.values(), "an imported machine does not answer", op)
            if None not in op.seeds.values():
                self.contents(op, self.export[op.backup, op.number])
        for op in self.of(None, "rerun"):
            self.expect("K4" if op.interrupted else "import", op.ok, "an import failed, though only an interrupted one had used its names", op)
        for op in self.of(None, "unvolume"):
            self.expect("unique-attachment", not op.ok, "the volume of a living machine was deleted", op)
        for note in self.notes["last-import"]:
            self.expect("import", note.held, "an import failed though every name was free", note)

    def contents(self, read, export):
        """Each disk has what was saved when the export began, or what was written while it ran."""
        reset = max((note.at for note in self.notes["reset"] if note.at < export.sent and note.name in (None, read.name)), default=-INF)
        for space, save, promise in ("disk", "flush", "K2"), ("volume", "write", "K3"):
            saved = [op.seed for op in self.of(read.name, save) if op.ok and reset < op.sent and op.done < export.sent]
            lawful = {op.seed for op in self.of(read.name, "write") if (op.ok or op.unknown) and op.sent < export.done and saved and op.seed >= max(saved)}
            lawful |= {op.seed for op in self.of(read.name, "write") if op.unknown and reset < op.sent < export.done}
            if saved:
                self.expect(promise, set(read.seeds[space]) <= lawful, f"its {space} should have one of {sorted(lawful)}", read, export)


if __name__ == "__main__":
    main(Backups, BackupsVerdict)
