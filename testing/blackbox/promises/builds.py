#!/usr/bin/env python3
"""Builds images from Dockerfiles, takes each build's host away in the middle, and builds again on another host.

The first build makes a new name, and the later ones replace it. Meanwhile a client reads that name and creates machines from it.
A build's first step writes a random mark, so the finished image shows whether that step was run again.
"""

import contextlib
import itertools
import re
from collections.abc import Callable, Iterator

from judge import INF
from rig import Reply, given, now, until
from trial import Trial, Verdict, main

DOCKERFILE = """FROM base
RUN echo mark-{version}-$(cat /proc/sys/kernel/random/uuid) | tee /mark
RUN echo step-$((1 + 1)) && sleep 6 && head -c 8000000 /dev/urandom > /bulk
RUN echo step-$((1 + 2)) && md5sum /bulk > /sum && sleep 4
"""
FAILS_WITHIN_S = 20 + 5  # The guide says "about 20 s".


class Builds(Trial):
    FAULTS, PAUSE_S = "kill power term stop", 1

    def clients(self) -> list[Callable[[], None]]:
        self.versions, self.numbers = itertools.count(1), itertools.count()
        return [lambda: self.repeat(self.use)]

    def use(self) -> None:
        name = f"u{next(self.numbers)}"
        self.call("image", "app", "GET", "/v1/images/app")
        if self.call("create", name, "POST", "/v1/machines", {"name": name, "image": "app"}).status != 422:
            self.fleet.insist("DELETE", f"/v1/machines/{name}")

    def begin(self, version: int, via: int) -> str:
        body = {"name": "app", "dockerfile": DOCKERFILE.format(version=version), "replace": version > 1}
        reply = self.insist(lambda: self.call("build", "app", "POST", "/v1/images", body, via=via, version=version))
        given(reply.status == 202, f"no build: {reply}")
        return reply.json["build"]

    def watch(self, build: str, via: int, words: str | None = None) -> dict:
        """The build, once it has ended or has logged those words."""

        def read() -> dict | None:
            found = self.fleet.insist("GET", f"/v1/builds/{build}", via=via).json
            return found if found["state"] != "building" or words and words in "".join(found["log"]) else None

        return until(read, 240, 0.2) or {"state": "building", "log": []}

    @contextlib.contextmanager
    def without(self, kind: str, host: int) -> Iterator[None]:
        if kind == "stop":
            with self.faults.fault(kind, [host]), self.fleet.frozen(host):
                yield
            return
        with self.faults.fault(kind, [host]) as facts:
            facts["status"] = self.fleet.terminate(host) if kind == "term" else self.fleet.kill(host, kind == "power")
        yield
        self.faults.start(host)

    def inflict(self, kind: str, host: int) -> None:
        """A host that was only stopped runs again while its build is being repeated."""
        version, other = next(self.versions), (host + 1) % self.HOSTS
        begun = self.watch(first := self.begin(version, host), other, "step-3")
        given(begun["state"] == "building", f"the build ended too soon: {begun}")
        mark = re.search(r"mark-\d+-[0-9a-f-]{36}", "".join(begun["log"]))[0]
        with self.without(kind, host):
            struck, lost = now(), self.watch(first, other)
            self.write_down(note="lost", after=kind, version=version, took=now() - struck, build=lost)
            self.look(version - 1)
            second = self.begin(version, other)
        again = self.watch(second, other)
        self.write_down(
            note="rebuilt", version=version, at=now(), mark=mark, first=self.watch(first, host)["state"], build=again
        )
        self.look(version)

    def look(self, version: int) -> None:
        """Makes a machine of the image as it is now, if there is one, and has the first such machine show its image too."""
        if not version:
            return
        name = f"v{version}-{next(self.numbers)}"

        def create() -> Reply:
            return self.call(
                "create", name, "POST", "/v1/machines", {"name": name, "image": "app"}, {"Idempotency-Key": name}
            )

        self.insist(create)
        self.eldest = getattr(self, "eldest", name)
        for machine, expected in {name: version, self.eldest: 1}.items():
            self.insist(
                lambda m=machine, v=expected: self.shell("look", m, "cat /mark && md5sum -c --quiet /sum", version=v)
            )
        if name != self.eldest:
            self.fleet.insist("DELETE", f"/v1/machines/{name}")

    def finish(self) -> None:
        for row in self.list_all("list", None).rows:
            self.fleet.insist("DELETE", f"/v1/machines/{row['name']}")
        for path in "images/app", "images/base", "build-cache":
            self.fleet.insist("DELETE", f"/v1/{path}")
        began = now()
        until(lambda: self.fleet.stats()["stored_bytes"] < 4 << 20, 300, 2)
        self.write_down(note="freed", stored=self.fleet.stats()["stored_bytes"], took=now() - began)


class BuildsVerdict(Verdict):
    NEEDS = ["images", "N9", "N10"]

    def judge(self) -> None:
        rebuilt = {note.version: note for note in self.notes["rebuilt"]}
        for note in self.notes["lost"]:
            self.expect("N9", note.build["state"] == "failed" and note.took < FAILS_WITHIN_S, note)
        for note in rebuilt.values():
            self.expect("N9", (note.first, note.build["state"]) == ("failed", "ready"), note)
        for op in self.of(None, "look"):
            if op.status not in (-1, 0, 502, 503):
                self.expect(
                    "images", op.exit == 0 and op.output.startswith(f"mark-{op.version}-"), "the wrong image", op
                )
                self.expect("N10", op.output.strip() == rebuilt[op.version].mark, "a finished step ran again", op)
        accepted = [op.sent for op in self.of(None, "build") if op.ok] + [INF, INF]
        for op in self.of(None, "create", "image"):
            if op.done < accepted[1]:
                self.expect("images", not op.ok or op.json.get("ready") is False, "half an image can be used", op)
            elif rebuilt and op.sent > rebuilt[1].at:
                held = op.json.get("ready", True) if op.ok else op.status in (-1, 0, 502, 503)
                self.expect("images", held, "a name that is being replaced has no image", op)
        for note in self.notes["freed"]:  # Each build wrote 8 MB.
            self.expect("images", note.stored < 4 << 20, "lost builds have left data behind", note)

    def spoilings(self) -> Iterator[tuple]:
        look, creates = [op for op in self.of(None, "look") if op.ok][-1], self.of(None, "create")
        yield "a lost build fails late", "N9", [(self.notes["lost"][0], {"took": 30})]
        yield "a lost build comes back", "N9", [(self.notes["rebuilt"][0], {"first": "ready"})]
        yield "a finished step runs again", "N10", [(look, {"output": f"mark-{look.version}-other"})]
        yield "a name does not move", "images", [(look, {"output": "mark-0-"})]
        yield "half an image is used", "images", [(creates[0], {"status": 201, "json": {}})]
        yield "a name is empty for a moment", "images", [(creates[-1], {"status": 422})]
        yield "a lost build's data stays", "images", [(self.notes["freed"][0], {"stored": 8 << 20})]


if __name__ == "__main__":
    main(Builds, BuildsVerdict)
