#!/usr/bin/env python3
"""Makes the API's calls on commands and files, while the machines' hosts crash and hand over.

A command with a key is repeated, and its client may hang up. It counts its own runs in a file, and must run once in an epoch.
"""
import hashlib
import itertools
import json
import os
import random
import time

from judge import group
from rig import given
from trial import Trial, Verdict, main

EXEC = "/v1/machines/shell/exec"
PRINT = "for n in $(seq 0 {}); do seq $((n * 5000 + 1)) $((n * 5000 + 5000)); sleep 0.1; done"


def digest(data):
    return hashlib.sha256(data).hexdigest()


class Execs(Trial):
    FAULTS, PAUSE_S = "kill kill power term drain", 9

    def clients(self):
        self.numbers = itertools.count(1)
        self.fleet.insist("POST", "/v1/volumes", {"name": "v", "size_mib": 64})
        for name, volume in ("shell", None), ("store", "v"):
            made = self.fleet.insist("POST", "/v1/machines", {"name": name, "image": "base", "idle_timeout_ms": 0, "volume": volume})
            given(made.status == 201 and self.fleet.sh(name, "true").returncode == 0, f"no machine: {made}")
        return [lambda task=task: self.repeat(task) for task in (self.keyed, self.keyed, self.stream, self.pinned, self.file)]

    def victim(self):
        """A flush shortly before the fault makes a crash go back to the middle of each command."""
        self.call("flush", "shell", "POST", "/v1/machines/shell/flush"), self.faults.wait(0.5, 2)
        return self.owner(self.dice.choice(["shell"] * 4 + ["store"]))

    def keyed(self):
        key = f"key{next(self.numbers)}"
        body = {"argv": ["sh", "-c", f"echo {key} >>runs; sleep {random.choice([0, 1, 3])}; grep -cx {key} runs; cat"], "stdin": key}
        headers = {"Idempotency-Key": key}
        if random.random() < 0.5:
            self.record("keyed", "shell", self.fleet.call("POST", EXEC, body, via=self.via(), headers=headers, timeout=0.3), key=key, hangs_up=True)
        for _ in range(2):
            self.insist(lambda: self.call("keyed", "shell", "POST", EXEC, body, headers, key=key))

    def stream(self):
        last = random.randint(10, 50)
        body = {"argv": ["sh", "-c", PRINT.format(last)], "timeout_s": 0}
        reply = self.fleet.call("POST", EXEC, body, via=self.via(), headers={"Accept": "text/event-stream"}, timeout=90)
        events = [json.loads(line[6:]) for line in reply.body.splitlines() if line.startswith(b"data: ")]
        got, expected = "".join(it["data"] for it in events if it["type"] == "stdout"), "".join(f"{n + 1}\n" for n in range(5000 * (last + 1)))
        end = events[-1] if events else {}
        self.record("stream", "shell", reply, json=end, exit=end.get("exit_code"), is_start=expected.startswith(got), is_whole=got == expected)

    def pinned(self):
        """The epoch that it names may be stale by the time of its call."""
        first = self.call("ask", "shell", "POST", EXEC, {"argv": ["true"]})
        if first.status == 200:
            time.sleep(random.uniform(0, 4))
            path = f"/v1/machines/shell/files?path=pinned{next(self.numbers)}"
            if self.call("pinned", "shell", "PUT", path, b"x", {"Roost-If-Epoch": str(first.epoch)}, wanted=first.epoch).status == 409:
                self.call("refused-file", "shell", "GET", path, json=None)

    def file(self):
        data, path = os.urandom(random.choice([10, 100_000, 2_000_000])), "/v1/machines/store/files?path=/volume/file"
        self.call("write", "store", "PUT", path, data, digest=digest(data))
        reply = self.fleet.call("GET", path, via=self.via(), timeout=90)
        self.record("read", "store", reply, json=None, digest=digest(reply.body))


class ExecsVerdict(Verdict):
    NEEDS = ["exec-once", "exec-follows", "file-whole", "if-epoch"]

    def judge(self):
        for tries in group(self.of(None, "keyed"), lambda op: op.key).values():
            answers = [op for op in tries if op.ok]
            for op in answers:
                runs, _, rest = op.json["stdout"].partition("\n")
                self.expect("exec-follows", rest == op.key and op.json["exit_code"] == 0, "its input or its end is wrong", op)
                self.expect("exec-once", runs == "1" or self.crashes(tries[0].sent - 30, op.done), "it ran again with no crash", *tries)
            for first, second in itertools.pairwise(answers):
                self.expect("exec-once", first.epoch != second.epoch or first.json == second.json, "a repeat has another result", first, second)
        for op in self.of(None, "stream"):
            if op.ok:
                self.expect("exec-follows", op.is_whole if op.exit is not None else op.is_start, "its output is wrong", op)
        for op in self.of(None, "stream", "keyed"):
            faults = self.during(op.sent - 10, op.done)
            if not (op.hangs_up or op.status in (0, 503) or self.crashes(op.sent - 30, op.done) or any(op.via in f.hosts for f in faults if f.fault == "term")):
                self.expect("exec-follows", op.ok and op.json.get("exit_code") == 0, "it failed though nothing crashed", op, faults)
        for op in self.of(None, "pinned"):
            self.expect("if-epoch", not op.ok or op.epoch == op.wanted, op)
        for op in self.of(None, "refused-file"):
            self.expect("refusal-no-effect", not op.ok, op)
        self.files()

    def files(self):
        """The file is that of the last acknowledged write, or of one whose fate is unknown."""
        last, unknown = None, set()
        for op in self.of("store", "write", "read"):
            if op.op == "write" and op.ok:
                last = op
            elif op.op == "write" and op.unknown:
                unknown.add(op.digest)
            elif op.op == "read" and last and op.status in (200, 404):
                self.expect("file-whole", op.digest == last.digest or op.digest in unknown, last, op, self.during(last.sent, op.done))

    def spoilings(self):
        for op in (op for op in self.ops if op.ok):
            if op.op == "keyed" and not self.crashes(op.sent - 130, op.done):
                yield "a second run", "exec-once", [(op, {"json": {**op.json, "stdout": f"2\n{op.key}"}})]
            elif op.op == "stream" and op.exit == 0:
                yield "lost output", "exec-follows", [(op, {"is_whole": False})]
            elif op.op == "pinned":
                yield "another epoch", "if-epoch", [(op, {"epoch": op.wanted + 1})]
            elif op.op == "read":
                yield "a torn file", "file-whole", [(op, {"digest": "torn"})]


if __name__ == "__main__":
    main(Execs, ExecsVerdict)
