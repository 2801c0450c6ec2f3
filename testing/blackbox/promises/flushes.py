#!/usr/bin/env python3
"""Gives each host the narrowest link that `flush-minute` allows, overloads it, and then cuts every host's power.

Some probes write to their root disks as fast as they may. Others rewrite their memory, and are suspended, checkpointed or forked.
Each also stamps a page of its root disk three times a second. After the cut, that page may be at most 60 s old.
"""

import itertools
import random
import time
from collections.abc import Callable, Iterator

from judge import INF, SLACK, Line
from rig import Reply, given, in_parallel
from trial import Trial, Verdict, main

NAMES = [f"{kind}{number}" for kind in ("quiet", "disk", "saver") for number in range(4)]


class Flushes(Trial):
    LINUX, HOSTS = False, 2

    def needs_links(self) -> bool:
        return True

    def clients(self) -> list[Callable[[], None]]:
        self.numbers = itertools.count(1)
        for link in self.faults.links:
            link.set(mib_s=2)
        for name in NAMES:
            body = {"name": name, "disk_mib": 512, "idle_timeout_ms": 0}
            given(self.fleet.insist("POST", "/v1/machines", body).status == 201, "no machine")
        tasks = [(self.stamp, name) for name in NAMES] + [(self.load, name) for name in NAMES if "quiet" not in name]
        return [self.cut_power, *(lambda task=task, name=name: self.repeat(lambda: task(name)) for task, name in tasks)]

    def stamp(self, name: str) -> None:
        number = next(self.numbers)
        self.call("stamp", name, "PUT", "/disk/0", number.to_bytes(4096, "little"), to=name, number=number)

    def load(self, name: str) -> None:
        space, first = ("disk", random.randrange(1, 120_000)) if "disk" in name else ("memory", 16)
        run = {"space": space, "page": first, "count": 512 if "disk" in name else 8192, "seed": next(self.numbers)}
        self.call("work", name, "POST", "/work", {"write": [run]}, to=name)
        if "saver" in name:
            save, body = random.choice([("suspend", None), ("checkpoints", None), ("fork", {})])
            self.call("save", name, "POST", f"/v1/machines/{name}/{save}", body, save=save)

    def cut_power(self) -> None:
        self.stop.wait()
        with self.faults.fault("power", self.faults.hosts):
            in_parallel(lambda host: self.fleet.kill(host, power_cut=True), self.faults.hosts)
            self.fleet.kill("bucket")  # What is still on its way must not land.
        for link in self.faults.links:
            link.set(mib_s=0)
        time.sleep(3)
        self.fleet.start_bucket()
        in_parallel(self.faults.start, self.faults.hosts)

    def read(self, name: str) -> Reply:
        reply = self.fleet.call("GET", "/disk/0", to=name)
        return self.record("read", name, reply, number=int.from_bytes(reply.body[:8], "little"))

    def finish(self) -> None:
        in_parallel(lambda name: self.insist(lambda: self.read(name)), NAMES)


class FlushesVerdict(Verdict):
    NEEDS = ["flush-minute", "back-only-on-crash"]

    def stamps(self, name: str, before_cut_s: float) -> list[Line]:
        cut = self.during(-INF, INF, {"power"})[0].start
        return [op for op in self.of(name, "stamp") if op.ok and op.done < cut - before_cut_s]

    def judge(self) -> None:
        for name in NAMES:
            read = self.of(name, "read")[-1]
            for stamp in self.stamps(name, 60 + SLACK)[-1:]:
                self.expect("flush-minute", read.ok and read.number >= stamp.number, stamp, read)
            boots = {op.json["boot_id"] for op in self.of(name, "work") if op.ok}
            self.expect("back-only-on-crash", len(boots) <= 1, "a full link cost a guest its memory", name)

    def spoilings(self) -> Iterator[tuple]:
        older = self.stamps("quiet0", 62)[-1].number
        yield "a write of 62 s before is the last", "flush-minute", [(self.of("quiet0", "read")[-1], {"number": older})]
        work = next(op for op in self.of("disk0", "work") if op.ok)
        yield "a guest boots again", "back-only-on-crash", [(work, {"json": {"boot_id": "other"}})]


if __name__ == "__main__":
    main(Flushes, FlushesVerdict)
