#!/usr/bin/env python3
"""Two projects press against their quotas through every host, and ask for what is each other's.

Creates, counted forks, larger sizes and volumes come in bursts. One name passes from project to project. Each project follows its
events and reads its usage, and the audit log is compared with the calls. At the end all room must come back, and every host is wiped.
"""

import itertools
import random
import re
import threading
import time
from collections.abc import Callable, Iterator

from events import EventsVerdict, add_webhooks, follow
from judge import INF, group
from rig import Reply, given, in_parallel, now, until
from trial import Trial, main

# Room is freed in another way in a project of more than 32 machines.
QUOTAS = {
    "small": {"max_machines": 12, "max_memory_mib": 40, "max_stored_mib": 350},
    "large": {"max_machines": 60, "max_memory_mib": 200, "max_stored_mib": 350},
}
VOLUME_MIB, KEPT_ROOM_S, USAGE_LAG_S = 100, 60, 60
PRYING = [
    *[("GET", tail, None) for tail in ("", "/checkpoints", "/console", "/metrics", "/service", "/refusals")],
    *[("POST", tail, None) for tail in ("/suspend", "/wake", "/flush", "/checkpoints", "/reboot?force=true")],
    *[("POST", "/fork", {}), ("POST", "/fork", {"count": 2}), ("POST", "/links", {})],
    *[("PATCH", "", {"public": True}), ("DELETE", "", None), ("DELETE", "?force=true", None)],
]


class Projects(Trial):
    LINUX, HOSTS, PAUSE_S, FAULTS = False, 5, 5, "isolate zone_split zone_split kill power term drain"

    def clients(self) -> list[Callable[[], None]]:
        self.numbers, self.tokens, self.things = itertools.count(), {}, {project: [] for project in QUOTAS}
        for project, quotas in QUOTAS.items():
            self.fleet.insist("POST", "/v1/projects", {"name": project, **quotas})
            self.tokens[project] = self.call("token", project, "POST", "/v1/tokens", {"project": project}).json["token"]
            threading.Thread(target=follow, args=[self, project, self.tokens[project]], daemon=True).start()
        add_webhooks(self, self.tokens)
        for project in QUOTAS:
            given(self.create(project, 2, project).status == 201, "no parent")
            self.ask(project, "secret", project, "POST", "/v1/secrets", {"name": project, "value": f"hush-{project}"})
            self.ask(project, "own", project, "POST", "/v1/volumes", {"name": project, "size_mib": 1})
            self.things[project].clear()
        tasks = itertools.product([self.burst, self.burst, self.pry, self.contend, self.read_usage], QUOTAS)
        return [lambda task=task, project=project: self.repeat(lambda: task(project)) for task, project in tasks]

    def ask(self, project: str, *call: object, **facts: object) -> Reply:
        return self.call(
            *call, token=self.tokens[project], project=project, audited=call[2] != "GET" and "to" not in facts, **facts
        )

    def create(self, project: str, mib: int, name: str = "") -> Reply:
        body = {"name": name or f"m{next(self.numbers)}", "memory_mib": mib, "disk_mib": 1, "idle_timeout_ms": 0}
        reply = self.ask(project, "create", body["name"], "POST", "/v1/machines", body, mib=mib)
        if reply.status == 201 or reply.unknown:
            self.things[project].append(("machines", body["name"]))
        return reply

    def create_and_grow(self, project: str) -> None:
        if (made := self.create(project, 2)).status == 201 and random.random() < 0.4:
            name, mib = made.json["name"], random.choice([3, 8])
            self.ask(project, "grow", name, "PATCH", f"/v1/machines/{name}", {"memory_mib": mib}, mib=mib - 2)

    def fork(self, project: str) -> None:
        call = "fork", project, "POST", f"/v1/machines/{project}/fork", {"count": random.choice([1, 3, 7])}
        key, began = {"Idempotency-Key": f"key{next(self.numbers)}"}, now()
        if (reply := self.insist(lambda: self.ask(project, *call, key, mib=2, began=began))).status == 201:
            self.things[project].extend([("machines", row["name"]) for row in reply.json["machines"]])

    def add_volume(self, project: str) -> None:
        body = {"name": f"v{next(self.numbers)}", "size_mib": VOLUME_MIB}
        if (
            reply := self.ask(project, "volume", body["name"], "POST", "/v1/volumes", body)
        ).status == 201 or reply.unknown:
            self.things[project].append(("volumes", body["name"]))

    def burst(self, project: str) -> None:
        tasks = random.choices(
            [self.create_and_grow, self.fork, self.add_volume], [8, 1, 1], k=QUOTAS[project]["max_machines"]
        )
        in_parallel(lambda task: task(project), tasks)
        time.sleep(random.uniform(0, 1))
        doomed, self.things[project] = self.things[project], []
        self.delete(project, doomed)

    def delete(self, project: str, things: list[tuple[str, str]]) -> None:
        def delete_one(kind: str, name: str) -> None:
            self.insist(lambda: self.ask(project, "delete", name, "DELETE", f"/v1/{kind}/{name}"))

        in_parallel(lambda thing: delete_one(*thing), things)

    def pry(self, project: str) -> None:
        (other,), (method, tail, body) = set(QUOTAS) - {project}, random.choice(PRYING)
        self.ask(project, "pry", other, method, f"/v1/machines/{other}{tail}", body, tail=tail)
        self.ask(project, "pry", other, "POST", "/count", to=other)
        self.ask(
            project,
            "pry",
            other,
            random.choice(["GET", "DELETE"]),
            f"/v1/{random.choice(['volumes', 'secrets'])}/{other}",
        )
        self.ask(project, "own", project, "POST", "/count", to=project)
        self.list_all(
            "list", None, random.choice(["", f"&project={other}"]), token=self.tokens[project], project=project
        )

    def contend(self, project: str) -> None:
        """Both projects make, mark, read and delete a machine of the same name, each call through another host."""
        self.ask(project, "contend", "prize", "POST", "/v1/machines", {"name": "prize", "memory_mib": 2, "disk_mib": 1})
        self.ask(project, "contend", "prize", "PUT", "/memory/16", bytes(4096), to="prize")
        for method, tail in ("GET", ""), ("GET", "/console"), ("POST", "/suspend"), ("DELETE", ""):
            self.ask(project, "contend", "prize", method, f"/v1/machines/prize{tail}")

    def read_usage(self, project: str, **facts: object) -> Reply:
        return self.ask(project, "usage", project, "GET", "/v1/usage", **facts)

    def refill(self, project: str) -> None:
        """With all but the parent deleted, the project must be able to fill its quota again, and its usage must say so."""
        rows, most = (
            self.list_all("list", None, token=self.tokens[project], project=project).rows,
            QUOTAS[project]["max_machines"],
        )
        self.delete(
            project, [("machines", row["name"]) for row in rows if row["name"] != project] + self.things[project]
        )
        deadline, machines = now() + KEPT_ROOM_S + 10, 1
        while machines < most and now() < deadline:
            machines += sum(in_parallel(lambda _: self.create(project, 2).status == 201, range(most - machines + 2)))
            time.sleep(1)
        until(lambda: self.read_usage(project).json.get("machines") == machines, USAGE_LAG_S, 1)
        self.read_usage(project, machines=machines)

    def finish(self) -> None:
        time.sleep(10)
        in_parallel(self.refill, QUOTAS)
        time.sleep(32)  # So that the wipe excuses the loss of no event.
        self.faults.wipe()
        in_parallel(lambda project: self.insist(lambda: self.read_usage(project)), QUOTAS)
        for host in range(self.HOSTS):
            self.write_down(note="log", host=host, has_secret="hush-" in self.fleet.log(host))
            for line in re.findall(r"roost::audit: audit (.*)", self.fleet.log(host)):
                self.write_down(note="audit", via=host, **dict(re.findall(r'(\w+)="?([^" ]*)', line)))


class ProjectsVerdict(EventsVerdict):
    NEEDS = ["quotas", "project-scope", "events", "usage", "secret-values", "N4", "N5", "N7", "N8"]

    def judge(self) -> None:
        births = [op for op in self.of(None, "create", "fork") if op.ok]
        self.made = {row["name"]: op for op in births for row in op.json.get("machines", [op.json])}
        self.deletes = group(self.of(None, "delete"), lambda op: op.name)
        for project in QUOTAS:
            self.quotas(project)
            self.usage(project)
        self.scope()
        self.audit()
        self.judge_events()

    def quotas(self, project: str) -> None:
        """A thing surely counts from when it was acknowledged until a delete that may have had effect was sent."""
        machines = list(self.made.items())
        grown, volumes = ([(op.name, op) for op in self.of(None, kind) if op.ok] for kind in ("grow", "volume"))
        takers = {
            "max_machines": [(name, op, 1) for name, op in machines],
            "max_memory_mib": [(name, op, op.mib) for name, op in machines + grown],
            "max_stored_mib": [(name, op, VOLUME_MIB) for name, op in volumes],
        }
        for quota, most in QUOTAS[project].items():
            steps, used = [], 0
            for name, op, amount in takers[quota]:
                gone = min((x.sent for x in self.deletes[name] if x.ok or x.unknown), default=INF)
                if op.project == project and op.done < gone:
                    steps += [(op.done, amount, op), (gone, -amount, op)]
            for at, amount, op in sorted(steps, key=lambda step: step[:2]):
                used += amount
                if amount > 0:
                    self.expect("quotas", used <= most, f"{used} of {quota} {most}", op, self.during(at - 20, at))

    def usage(self, project: str) -> None:
        readings = [op for op in self.of(project, "usage") if op.ok]
        for a, b in itertools.pairwise(readings):
            rises = all(a.json[field] <= b.json[field] for field in ("awake_seconds", "cpu_seconds"))
            self.expect("usage", rises, "a time has fallen", a, b, self.during(a.sent - 30, b.done))
        for op in (op for op in readings if op.machines):
            self.expect("N4", op.machines >= QUOTAS[project]["max_machines"], "room did not come back", op)
            self.expect("usage", op.json["machines"] == op.machines, op)
            # The parent never sleeps, and the only other machine that runs is the prize.
            visits = group((x for x in self.of(project, "own") if x.ok and x.host), lambda x: x.epoch).values()
            least = sum(max(0, same[-1].sent - same[0].done - USAGE_LAG_S) for same in visits)
            self.expect("usage", least < op.json["awake_seconds"] < 2 * op.done, least, op)

    def scope(self) -> None:
        for op in self.of(None, "pry"):
            self.expect("project-scope", op.status in (404, 502, 503, 0, -1), op, self.during(op.sent - 10, op.done))
        for op in self.of(None, "own"):
            self.expect("never-404", op.status not in (401, 403, 404), op)
        for op in self.of(None, "list"):
            self.expect("project-scope", set(op.projects or ()) <= {op.project}, op)
        for same in group((op for op in self.of(None, "contend") if op.ok), lambda op: op.epoch).values():
            projects = {op.project for op in same} | {op.json.get("project", op.project) for op in same if op.json}
            self.expect("project-scope", len(projects) == 1, "two projects used one machine", *same)

    def audit(self) -> None:
        lines = group(self.notes["audit"], lambda note: note.request)
        tokens = {op.name: op.json["id"] for op in self.of(None, "token")}
        for op in self.ops:
            if op.audited and op.status > 0 and not self.crashes(op.sent, op.done + 1, f"h{op.via}"):
                found = [(note.via, note.who, note.project, int(note.status)) for note in lines[op.request_id]]
                self.expect("N5", found == [(op.via, tokens[op.project], op.project, op.status)], op, found)
        for note in self.notes["log"]:
            self.expect("secret-values", not note.has_secret, note)

    def spoilings(self) -> Iterator[tuple]:
        yield from self.spoil_events()
        yield "a secret is logged", "secret-values", [(self.notes["log"][0], {"has_secret": True})]
        for kind in "create", "grow", "volume":
            granted = [
                (op, {"status": 201, "json": {"name": op.name}}) for op in self.of(None, kind) if op.status == 429
            ]
            yield f"no {kind} is refused for a quota", "quotas", granted
        lines = group(self.notes["audit"], lambda note: note.request)
        for op in self.ops:
            if op.op == "pry" and op.status == 404:
                yield "a project reaches another's", "project-scope", [(op, {"status": 200})]
            if op.op == "list" and op.ok:
                yield "a project lists another's", "project-scope", [(op, {"projects": list(QUOTAS)})]
            if op.op == "contend" and op.status == 200:
                yield (
                    "a name's last holder reaches its next",
                    "project-scope",
                    [(op, {"project": min(set(QUOTAS) - {op.project})})],
                )
            if op.audited and lines[op.request_id]:
                yield "a call leaves no audit line", "N5", [(lines[op.request_id][0], {"note": "dropped"})]
                yield "an audit line names the wrong caller", "N5", [(lines[op.request_id][0], {"who": "operator"})]
            if op.machines:
                yield "room is lost for good", "N4", [(op, {"machines": op.machines - 1})]
                yield "usage lags", "usage", [(op, {"json": {**op.json, "machines": 0}})]
        last = self.of(None, "usage")[-1]
        yield "usage is lost in the wipe", "usage", [(last, {"json": {**last.json, "awake_seconds": 0}})]


if __name__ == "__main__":
    main(Projects, ProjectsVerdict)
