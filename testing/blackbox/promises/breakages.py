#!/usr/bin/env python3
"""Stages the brief's three breakages on a host with 1,000 sleeping probes, and a bucket that takes 1,000 calls a second.

Activity must cost no gossip. The host then dies while the survivors cannot all hear each other. Half of its machines are asked
for at once, each through two hosts, and the rest only after they have been taken over. At the end all are deleted and must be erased.
"""
import re, time
from judge import INF, group
from record import page
from rig import given, in_parallel, now, until
from trial import Trial, Verdict, main

NAMES, PAGES = [f"m{number}" for number in range(1000)], 8


class Breakages(Trial):
    LINUX, HOSTS, PAUSE_S = False, 4, 0

    def metric(self, name):
        pages = (self.fleet.exchange(host, "GET", "/metrics").body.decode() for host in self.fleet.hosts)
        return sum(float(value) for text in pages for value in re.findall(rf"^{name}(?:{{.*}})? (\S+)$", text, re.M))

    def seed(self, name):
        return self.options.seed * 1000 + int(name[1:]) + 1

    def found(self, name):
        made = self.fleet.insist("POST", "/v1/machines", {"name": name, "memory_mib": 1, "disk_mib": 1, "idle_timeout_ms": 300}, via=0)
        run = {"space": "memory", "page": 16, "count": PAGES, "seed": self.seed(name)}
        given(made.status == 201 and self.fleet.call("POST", "/work", {"write": [run]}, to=name, via=0).status == 200, f"no machine: {made}")

    def count(self, op, name, via):
        return self.record(op, name, self.fleet.call("POST", "/count", to=name, via=via))

    def clients(self):
        self.options.seconds = 0
        self.fleet.bucket_flags += "--max-rps", "1000"
        self.fleet.kill("bucket"), self.fleet.start_bucket()
        return []

    def finish(self):
        others = range(1, self.HOSTS)
        for host in others:
            self.fleet.insist("POST", f"/v1/hosts/h{host}/drain", via=host)
        time.sleep(2), in_parallel(self.found, NAMES, 8), time.sleep(8)

        rows = self.metric("roost_gossip_rows_written_total")
        in_parallel(lambda name: self.count("activity", name, self.via()), NAMES + NAMES[:20] * 100, 8)
        in_parallel(lambda name: self.insist(lambda: self.call("suspend", name, "POST", f"/v1/machines/{name}/suspend")), NAMES, 16)
        self.write_down(note="gossip", rows=self.metric("roost_gossip_rows_written_total") - rows)

        for host in others:
            self.fleet.insist("DELETE", f"/v1/hosts/h{host}/drain", via=host)
        asked, spared = NAMES[::2], NAMES[1::2]
        with self.faults.fault("split", [1]), self.fleet.cut([1], [2], both_ways=self.dice.random() < 0.5):
            with self.faults.fault("power", [0]):
                self.fleet.kill(0, power_cut=True)
            pairs = [(name, via) for name in asked for via in self.dice.sample(others, 2)]
            in_parallel(lambda pair: self.insist(lambda: self.count("stampede", *pair), 60), pairs, len(pairs))
            time.sleep(5)
            fetched = self.metric("roost_chunks_fetched_bytes_total")
            owned = until(lambda: self.metric("roost_machines") == len(NAMES), 60, 1)
            self.write_down(note="rescue", owned=owned, at=now(), fetched=self.metric("roost_chunks_fetched_bytes_total") - fetched,
                            leases_lost=self.metric("roost_leases_lost_total"))
        in_parallel(lambda name: self.insist(lambda: self.count("herd", name, self.via()), 60), spared, len(spared))

        def read(name):
            reply = self.fleet.insist("GET", f"/memory/16?count={PAGES}", to=name)
            self.record("read", name, reply, right=reply.body == b"".join(page(self.seed(name), 16 + at) for at in range(PAGES)))
        in_parallel(read, NAMES, 8), time.sleep(2)
        before = self.pages_left()
        in_parallel(lambda name: self.insist(lambda: self.call("delete", name, "DELETE", f"/v1/machines/{name}")), NAMES, 16)
        began = now()
        until(lambda: not self.pages_left(), 300, 5)
        self.write_down(note="erased", before=len(before), left=self.pages_left(), seconds=now() - began)

    def pages_left(self):
        """The machines, of a sample, of whose first page the bucket's files still have a part."""
        marks, found = {page(self.seed(name), 16)[2000:2016]: name for name in NAMES[::25]}, set()
        for path in (self.fleet.dir / "bucket").rglob("*"):
            try:
                data = path.read_bytes()
            except OSError:
                continue
            found.update(name for mark, name in marks.items() if mark in data)
        return sorted(found)


class BreakagesVerdict(Verdict):
    NEEDS = ["quiet-gossip", "two-rescuers", "stampede", "erased"]

    def judge(self):
        death = self.during(-INF, INF, {"power"})[0].start
        for name, ops in group(self.of(None, "activity", "stampede", "herd"), lambda op: op.name).items():
            served = [op for op in ops if op.ok]
            after, counters = [op for op in served if op.sent > death], [op.json["counter"] for op in served]
            self.expect("all-answer", after, name, ops[-1])
            self.expect("two-rescuers", all(len({op.host for op in same}) == 1 for same in group(served, lambda op: op.epoch).values()), *after)
            self.expect("nothing-lost", len(set(counters)) == len(counters) and len({op.json["boot_id"] for op in served}) == 1, name, *after)
            self.expect("at-most-once", max(counters) <= 1 + sum(op.ok or op.unknown for op in ops), name, *after)
        for op in self.of(None, "stampede", "herd"):
            self.expect("answer-in-time", op.done - op.sent < 10.5, op)
            self.expect("stampede", op.status in (200, 503) or op.status == 502 and op.sent < death + 10, op)
        for op in self.of(None, "read"):
            self.expect("memory-resumed", op.right, op)
        for note in self.notes["gossip"]:  # Hosts write rows about themselves meanwhile.
            self.expect("quiet-gossip", note.rows < len(NAMES) / 10, note)
        for note in self.notes["rescue"]:
            self.expect("two-rescuers", note.owned, "machines were left with no owner", note)
            self.expect("lazy-rescue", not note.fetched, note)
            self.expect("stampede", not note.leases_lost, note)
        for note in self.notes["erased"]:
            note.before and self.expect("erased", not note.left, note)


if __name__ == "__main__":
    main(Breakages, BreakagesVerdict)
