#!/usr/bin/env python3
"""Deletes the image and the ancestors of Linux machines, while hosts lose their power and hand over.

Each generation writes a file, and leaves a child by a fork, a checkpoint or one of E2B's snapshots. The child is not woken until
all that it came from has been deleted. It must then have every ancestor's file, the image's files and the first one's service. When the
last machine has been deleted, the bucket must give their space back.
"""
import itertools, time
from judge import group
from rig import given, in_parallel, now, until
from trial import Trial, Verdict, main

LOOK = ("sync; echo 1 | sudo tee /proc/sys/vm/drop_caches > /dev/null; cat /usr/bin/[{}]* | md5sum; cat /proc/sys/kernel/random/uuid; "
        "cat /proc/[0-9]*/comm 2> /dev/null | grep -cx sleep; md5sum from-* 2> /dev/null; true")
LETTERS = "a-b", "c-d", "h-l", "t-z"


class Lineage(Trial):
    FAULTS, PAUSE_S = "power power kill term drain", 12

    def clients(self):
        self.numbers, self.living = itertools.count(1), {}
        for line in "ab":
            self.living[line] = f"{line}0"
            made = self.fleet.insist("POST", "/v1/machines", {"name": f"{line}0", "image": "base", "service": "exec sleep 86400"})
            given(made.status == 201, f"no machine: {made}")
        self.fleet.insist("POST", "/v1/machines", {"name": "unwoken", "image": "base", "service": "exec sleep 86400"})
        in_parallel(lambda line: [self.look(line, letters) for letters in LETTERS[line == "b"::2]], "ab")
        given(self.fleet.insist("DELETE", "/v1/images/base").status == 204, "the image was not deleted")
        return [lambda line=line: self.repeat(lambda: self.generation(line)) for line in "ab"]

    def victim(self):
        return self.owner(self.living[self.dice.choice("ab")])

    def look(self, line, letters):
        began = now()
        reply = self.insist(lambda: self.shell("look", self.living[line], LOOK.format(letters), family=line, letters=letters))
        self.write_down(note="answered", held=reply.status == 200, since=began, last=repr(reply))

    def ask(self, op, name, method, path, body=None):
        key = {"Idempotency-Key": f"key{next(self.numbers)}"}
        return self.insist(lambda: self.call(op, name, method, path, body, key))

    def snapshot(self, name):
        """After a crash, E2B's saves fail until a client has connected (`e2b-crash`)."""
        def attempt(key={"Idempotency-Key": f"key{next(self.numbers)}"}):
            if b"may have gone back" in (reply := self.call("snapshot", name, "POST", f"/sandboxes/{name}/snapshots", {}, key)).body:
                self.call("connect", name, "POST", f"/sandboxes/{name}/connect", {"timeout": 30})
            return reply
        return self.insist(attempt)

    def generation(self, line):
        """No fault begins between the write and its flush, so the file must last."""
        parent, child, how = self.living[line], f"{line}{next(self.numbers)}", self.faults.deal("fork", "checkpoint", "snapshot")
        path, doomed = f"/v1/machines/{parent}", [parent]
        with self.one_fault:
            self.insist(lambda: self.shell("write", parent, f"head -c 300000 /dev/urandom > from-{parent}; md5sum from-{parent}", family=line))
            self.ask("flush", parent, "POST", f"{path}/flush")
        if how == "snapshot":
            doomed.append(snapshot := self.snapshot(parent).json["snapshotID"])
            self.ask("delete", parent, "DELETE", path)
            child = self.ask("child", parent, "POST", "/sandboxes", {"templateID": snapshot, "timeout": 30}).json["sandboxID"]
        else:
            checkpoint = self.ask(how, parent, "POST", f"{path}/checkpoints").json["id"] if how == "checkpoint" else None
            given(self.ask("child", parent, "POST", f"{path}/fork", {"name": child, "checkpoint": checkpoint}).status == 201, "no fork")
        self.living[line] = child
        for name in doomed:
            self.ask("delete", name, "DELETE", f"/v1/machines/{name}")
        time.sleep(3), self.look(line, self.faults.deal(*LETTERS))

    def finish(self):
        self.living["unwoken"] = "unwoken"
        with self.faults.fault("power", self.faults.hosts):
            in_parallel(lambda host: self.fleet.kill(host, power_cut=True), self.faults.hosts)
        in_parallel(self.faults.start, self.faults.hosts)
        in_parallel(lambda line: [self.look(line, letters) for letters in LETTERS], self.living)
        fsck = self.fleet.cli("fsck", *self.fleet.store, timeout=300)
        self.write_down(note="fsck", status=fsck.returncode, text=(fsck.stdout + fsck.stderr)[-1500:])
        names = [row["name"] for row in self.fleet.insist("GET", "/v1/machines").json["machines"]]
        self.write_down(note="left", names=names, living=sorted(self.living.values()), stored=self.fleet.stats()["stored_bytes"])
        for name in names:
            self.ask("delete", name, "DELETE", f"/v1/machines/{name}")
        began, freed = now(), until(lambda: self.fleet.stats()["stored_bytes"] < 20 << 20, 300, 2)
        self.write_down(note="freed", held=freed, seconds=now() - began, stored=self.fleet.stats()["stored_bytes"])


class LineageVerdict(Verdict):
    NEEDS = ["images", "fork"]

    def judge(self):
        looks = [op for op in self.of(None, "look") if op.ok]
        for same in group(looks, lambda op: op.letters).values():
            for op in same[1:]:
                self.expect("images", op.output.split()[0] == same[0].output.split()[0], "the image's files have changed", same[0], op)
        self.expect("linux-forks", len({op.output.split("\n")[1] for op in looks}) == len(looks), "a random number came twice")
        for op in looks:
            _, _, services, *files = op.output.splitlines()
            written = {write.output.strip() for write in self.of(None, "write") if write.ok and write.family == op.family and write.done < op.sent}
            self.expect("fork", set(files) == written, op, written ^ set(files))
            self.expect("linux-service", services == "1", op)
        for note in self.notes["answered"]:
            self.expect("all-answer", note.held, note)
        for note in self.notes["left"]:
            self.expect("deleted-stays", note.names == note.living, note)
        for note in self.notes["freed"]:  # What a host wrote after it had lost a machine may stay, but that is far less than an image.
            self.expect("images", note.held, "the space of a deleted image did not return", note)


if __name__ == "__main__":
    main(Lineage, LineageVerdict)
