#!/usr/bin/env python3
"""Sends bursts of creates and counted forks through every host, in a fleet that they sometimes fill.

Each burst has a label of its own. What it made is looked up by name and by label, and most of that is then deleted.
At the end every host is wiped, and the new fleet must have just what was acknowledged and not deleted.
"""

import itertools
import random
import time
from collections.abc import Callable, Iterator

from judge import INF, SLACK, Line, group
from rig import Reply, given, in_parallel, now, until
from trial import Trial, Verdict, main

SLOTS = 150


class Bursts(Trial):
    LINUX, HOSTS, PAUSE_S, HOST_FLAGS = False, 4, 6, f"--slots {SLOTS}"
    FAULTS = "kill kill power term drain isolate"

    def clients(self) -> list[Callable[[], None]]:
        self.numbers, self.forking_on = itertools.count(), 0
        settings = {"name": "parent", "memory_mib": 2, "disk_mib": 2, "idle_timeout_ms": 300}
        given(self.fleet.insist("POST", "/v1/machines", settings).status == 201, "no parent")
        self.insist(self.count)
        return [lambda task=task: self.repeat(task) for task in (self.creates, self.forks, *[self.count] * 8)]

    def victim(self) -> int:
        return self.forking_on

    def count(self) -> Reply:
        return self.call("count", "parent", "POST", "/count", to="parent")

    def new_labels(self) -> tuple[str, dict[str, str]]:
        """Some are too large for the replicas, so that a list must ask the machines' hosts."""
        burst = f"b{next(self.numbers)}"
        return burst, {"burst": burst, "filler": "x" * random.choice([1, 1, 600])}

    def creates(self) -> None:
        burst, labels = self.new_labels()

        def create(name: str) -> str | None:
            body = {"name": name, "labels": labels, "memory_mib": 2, "disk_mib": 2}
            made = self.call("create", name, "POST", "/v1/machines", body, burst=burst)
            self.call("status", name, "GET", f"/v1/machines/{name}", json=None)
            return name if made.status == 201 or made.unknown else None

        names = [f"{burst}-{number}" for number in range(random.choice([50, 200, 400]))]
        self.find_and_thin_out(burst, list(filter(None, in_parallel(create, names, 200))))

    def forks(self) -> None:
        (burst, labels), count, began = self.new_labels(), random.choice([2, 30, 150, 300]), now()

        def fork() -> Reply:
            self.forking_on = via = self.via()
            body, key = {"count": count, "labels": labels}, {"Idempotency-Key": burst}
            reply = self.fleet.call("POST", "/v1/machines/parent/fork", body, via=via, headers=key, timeout=90)
            reply.names = [row["name"] for row in reply.json["machines"]] if reply.status == 201 else []
            facts = {"json": None, "names": reply.names} if reply.names else {}
            return self.record("fork", "parent", reply, burst=burst, count=count, began=began, **facts)

        if (reply := fork()).unknown or reply.status == 201 and random.random() < 0.3:
            reply = self.insist(fork)
        sample = random.sample(reply.names, min(6, len(reply.names)))
        in_parallel(lambda name: self.call("look", name, "GET", "/", to=name, burst=burst), sample)
        self.find_and_thin_out(burst, reply.names)

    def find_and_thin_out(self, burst: str, names: list[str]) -> None:
        for via in self.fleet.hosts:
            self.list_all("list", None, f"&label=burst%3D{burst}", via, limit=random.choice([37, 1000]), burst=burst)
        in_parallel(self.delete, names[2:], 32)

    def delete(self, name: str) -> None:
        self.insist(lambda: self.call("delete", name, "DELETE", f"/v1/machines/{name}"))

    def finish(self) -> None:
        time.sleep(10)
        self.faults.wipe()
        until(lambda: not self.fleet.insist("GET", "/v1/hosts").json["orphans"], 60, 1)
        time.sleep(3)
        for via in self.fleet.hosts:
            self.list_all("census", None, via=via)
        for burst in (f"b{number}" for number in range(next(self.numbers))):
            self.list_all("list", None, f"&label=burst%3D{burst}", burst=burst, settled=True)


class BurstsVerdict(Verdict):
    NEEDS = ["N1", "N2", "N3", "never-404", "refusal-no-effect", "deleted-stays", "own-writes", "answer-in-time"]

    def judge(self) -> None:
        self.births = group(self.of(None, "create", "fork"), lambda op: op.burst)
        self.deletes = group(self.of(None, "delete"), lambda op: op.name)
        acknowledged = (op for op in reversed(self.of(None, "create", "fork")) if op.ok)
        self.made = {name: op for op in acknowledged for name in op.names or [op.name]}
        self.refused = {op.name: op for op in self.of(None, "create") if not op.ok and not op.unknown}
        for op in self.of(None, "create", "fork"):
            if self.is_calm(op):
                # Counted forks may lose their slots to other calls half way. The API says that 502 is the answer then.
                ran_out = op.count and op.status == 502 and "free slot" in op.json["error"]["message"]
                self.expect("N1", op.status in (201, 503, 507) or ran_out, "a burst alone left a call in doubt", op)
            if op.op == "create":
                self.expect("answer-in-time", op.done - op.sent < 10 + SLACK, op, self.during(op.sent, op.done))
        for op in self.of(None, "status", "look"):
            if op.name in self.made:
                self.expect("never-404", op.status != 404, self.made[op.name], op)
            elif op.name in self.refused:
                self.expect("refusal-no-effect", not op.ok, self.refused[op.name], op)
        for tries in group(self.of(None, "fork"), lambda op: op.burst).values():
            self.forked([op for op in tries if op.ok], tries)
        for op in self.of(None, "list", "census"):
            if op.ok:
                self.listed(op)
            elif self.is_calm(op):
                self.expect("N3", False, "a list failed with no fault", op)

    def is_calm(self, op: Line) -> bool:
        faults = self.during(op.sent - 10, op.done + SLACK)
        return op.status and all(f.fault == "drain" or f.fault == "term" and op.via not in f.hosts for f in faults)

    def forked(self, answers: list[Line], tries: list[Line]) -> None:
        if not answers:
            return
        first = answers[0]
        self.expect("N2", len(set(first.names)) == first.count, "the wrong number of forks", first)
        for op in tries:
            if op.sent > first.done and op.status not in (-1, 0, 502, 503):
                self.expect("idempotency", op.names == first.names, first, op)
        looks = [op for op in self.of(None, "look") if op.ok and op.burst == first.burst]
        counters = {op.json["counter"] for op in looks}
        self.expect("N2", len(counters) <= 1, "the forks are not from one moment", first, *looks)
        earlier = [op for op in self.of("parent", "count") if op.ok and op.done < first.began]
        least = max((op.json["counter"] for op in earlier if op.epoch == first.epoch), default=0)
        self.expect("fork", min(counters, default=least) >= least, f"the parent had counted to {least}", first, *looks)

    def is_kept(self, name: str, until: float) -> bool:
        return not any(op.sent < until for op in self.deletes[name])

    def listed(self, op: Line) -> None:
        names, settled = set(op.names) - {"parent"}, op.settled or op.op == "census"
        self.expect("N3", op.names == sorted(set(op.names)), "its pages overlap or are out of order", op)
        births = self.births[op.burst] if op.burst else self.of(None, "create", "fork")
        for name, birth in self.made.items():
            if op.burst in (None, birth.burst) and birth.done < op.sent and self.is_kept(name, op.done):
                if settled:
                    self.expect("N3" if op.burst else "never-404", name in names, f"it lacks {name}", birth, op)
                elif birth.via == op.via and not self.during(birth.sent, op.done, {"start"}):
                    self.expect(
                        "own-writes", name in names, f"it lacks {name}", birth, op, self.during(op.sent - 25, op.done)
                    )
        for name in names & set(self.made):
            self.expect("N3", op.burst in (None, self.made[name].burst), f"{name} has another label", op)
            if settled:
                self.expect("deleted-stays", not any(delete.ok for delete in self.deletes[name]), name, op)
        strangers = names - set(self.made) - {birth.name for birth in births if birth.unknown}
        finished = {birth.burst for birth in births if birth.ok}
        in_doubt = {birth.burst: birth.count or 0 for birth in births if birth.unknown and birth.burst not in finished}
        self.expect(
            "refusal-no-effect", len(strangers) <= sum(in_doubt.values()), sorted(strangers)[:5], op, births[-1:]
        )

    def spoilings(self) -> Iterator[tuple]:
        for op in self.ops:
            if op.op == "create" and self.is_calm(op):
                yield "a create gets 502", "N1", [(op, {"status": 502})]
                yield "a create is late", "answer-in-time", [(op, {"done": op.sent + 11})]
            if op.op == "status" and op.ok and op.name in self.made:
                yield "a new machine is a 404", "never-404", [(op, {"status": 404})]
                yield "a refused create made it", "refusal-no-effect", [(self.made[op.name], {"status": 503})]
            if op.op == "fork" and op.ok and len(tries := self.births[op.burst]) == 1:
                yield "a fork is missing", "N2", [(op, {"count": op.count + 1})]
                yield "refused forks exist", "refusal-no-effect", [(op, {"status": 507, "names": None})]
            elif op.op == "fork" and op.ok and tries[0].ok and op is not tries[0]:
                yield "a repeat makes other forks", "idempotency", [(op, {"names": ["other"]})]
            if op.op == "look" and op.ok and self.is_calm(op):
                yield "a fork is of a later moment", "N2", [(op, {"json": {"counter": INF}})]
                yield "a fork is of an earlier moment", "fork", [(op, {"json": {"counter": -1}})]
            if op.op == "list" and op.names and op.settled:
                yield "a label finds nothing", "N3", [(op, {"names": []})]
                yield "a label finds everything", "N3", [(op, {"names": sorted(self.made)})]
                yield "two pages overlap", "N3", [(op, {"names": op.names + op.names[-1:]})]
            elif op.op == "list" and op.names and any(x.ok and x.via == op.via for x in self.births[op.burst][:1]):
                yield "a host does not list what it made", "own-writes", [(op, {"names": []})]
            if op.op == "census":
                yield "a machine is lost in the wipe", "never-404", [(op, {"names": op.names[1:]})]
                yield "deleted machines come back", "deleted-stays", [(op, {"names": sorted(self.made)})]


if __name__ == "__main__":
    main(Bursts, BurstsVerdict)
