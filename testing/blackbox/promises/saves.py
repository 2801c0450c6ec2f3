#!/usr/bin/env python3
"""Takes Linux machines with unsynced files and busy volumes through every kind of save.

In each round a machine fsyncs a file on its volume, starts a large copy to that volume, and writes a file on its root disk
without syncing it. It is then saved. Whatever follows throws the saved memory away, so that only the disks can have the file.
"""
import itertools, random, time
from judge import HARMLESS, INF, group
from rig import given, now
from trial import Trial, Verdict, main

COPY = "python3 -c \"import os; b = os.urandom(4088); open('/volume/bulk', 'wb').writelines(os.urandom(8) + b for _ in range({}))\""
LOOK = "date +%s; cat /proc/sys/kernel/random/boot_id; df -BM --output=size / | tail -1; grep -H . kept-* /volume/kept-* 2>/dev/null; true"
ROUNDS = [("suspend", "crash"), ("checkpoint", "restore"), ("fork", None), ("reboot", None), ("flush", "crash"), ("sleep", "crash"),
          ("checkpoint", "fork"), ("suspend", "reboot")]
GENTLE_ROUNDS = [("suspend", None), ("flush", None), ("sleep", None), ("checkpoint", "restore")]


class Saves(Trial):
    PAUSE_S = 8

    @staticmethod
    def add_options(parser):
        parser.add_argument("--copy-mib", type=int, default=80, help="the size of the copy that keeps a volume busy")
        parser.add_argument("--odd-sizes", action="store_true", help="very large root disks, and very small volumes")
        parser.add_argument("--gentle", action="store_true", help="no volumes, reboots or crashes, so that memory must be kept too")

    def needs_links(self):
        return bool(self.options.copy_mib)

    def clients(self):
        for link in self.faults.links:
            link.set(mib_s=20)
        self.names, self.numbers = ["m0", "m1"], itertools.count(1)
        self.rounds = itertools.cycle(self.dice.sample(rounds := GENTLE_ROUNDS if self.options.gentle else ROUNDS, len(rounds)))
        for name in self.names:
            self.create(name)
        return [lambda name=name: self.client(name) for name in self.names]

    def victim(self):
        return self.owner(self.dice.choice(self.names))

    def create(self, name):
        """A size that is refused is lawful, and the next is tried."""
        settings = {"name": name, "image": "base", "idle_timeout_ms": 0, "memory_mib": 1024 if self.options.copy_mib else 256}
        for size in [] if self.options.gentle else [self.dice.choice([2, 4, 7]), 8, 16, 256] if self.options.odd_sizes else [256]:
            self.fleet.insist("POST", "/v1/volumes", {"name": f"{name}-{size}", "size_mib": size})
            if self.fleet.insist("POST", "/v1/machines", {**settings, "volume": f"{name}-{size}"}).status != 422:
                return
        given(self.fleet.insist("POST", "/v1/machines", settings).status == 201, "no machine")

    def client(self, name):
        answers = self.look(name)
        for count in itertools.count():
            if self.stop.is_set() or not answers:
                return
            if self.options.odd_sizes and count == 1:
                size = 20480 if name == "m0" else random.choice([65536, 262144, 2**20])
                if self.ask("grow", name, "PATCH", "", {"disk_mib": size}, size=size).status == 200:
                    self.ask("reboot", name, "POST", "/reboot")
            else:
                self.round(name, *next(self.rounds))
            answers = self.look(name)

    def ask(self, op, name, method, tail, body=None, **facts):
        """Repeats a call until its answer is final, and then waits out any try of unknown fate."""
        tries, key = [], {"Idempotency-Key": f"key{next(self.numbers)}"}
        reply = self.insist(lambda: tries.append(self.call(op, name, method, f"/v1/machines/{name}{tail}", body, key, **facts)) or tries[-1])
        time.sleep(max([0] + [other.done + 12 - now() for other in tries if other.unknown and op in ("restore", "reboot")]))
        return reply

    def write(self, name, folder, before="true", after="true"):
        file = f"{folder}kept-{name}-{next(self.numbers)}"
        script = f"{before} && echo {file} > {file} && {after}"
        return self.insist(lambda: self.shell("write", name, script, file=file))

    def write_volume(self, name):
        if not self.options.gentle:
            self.write(name, "/volume/", after="sync /volume/kept-* /volume")

    def look(self, name, **facts):
        began = now()
        reply = self.insist(lambda: self.shell("look", name, LOOK, **facts))
        self.write_down(note="answered", name=name, held=reply.status == 200, since=began, until=now(), last=repr(reply))
        return reply.status == 200

    def round(self, name, save, then):
        self.write_volume(name)
        self.write(name, "", before=COPY.format(self.options.copy_mib * 256) if self.options.copy_mib else "true")
        if save == "fork":
            return self.fork(name, None)
        saved = self.sleep(name) if save == "sleep" else self.ask(save, name, "POST", "/checkpoints" if save == "checkpoint" else f"/{save}")
        if saved.status not in (200, 201) or not then:
            return
        self.write_volume(name)
        if then == "crash":
            self.inflict(random.choice(["kill", "power"]), self.owner(name))
        elif then == "reboot":
            self.ask("reboot", name, "POST", "/reboot")
        else:
            checkpoint = saved.json["id"]
            self.write(name, "", after="sync kept-*")
            self.fork(name, checkpoint) if then == "fork" else self.ask("restore", name, "POST", "/restore", {"checkpoint": checkpoint}, checkpoint=checkpoint)
            self.ask("drop", name, "DELETE", f"/checkpoints/{checkpoint}")

    def sleep(self, name):
        """Lets the machine fall asleep by itself."""
        self.ask("patch", name, "PATCH", "", {"idle_timeout_ms": 200})
        deadline = now() + 40
        while (status := self.ask("status", name, "GET", "")).status == 200 and status.json["state"] == "running" and now() < deadline:
            time.sleep(0.5)
        self.ask("patch", name, "PATCH", "", {"idle_timeout_ms": 0})
        return status

    def fork(self, name, checkpoint):
        child, began = f"fork{next(self.numbers)}", now()
        if self.ask("fork", name, "POST", "/fork", {"name": child, "checkpoint": checkpoint}, child=child, checkpoint=checkpoint, began=began).status == 201:
            self.look(child, parent=name)
            self.fleet.insist("DELETE", f"/v1/machines/{child}")


class SavesVerdict(Verdict):
    NEEDS = ["linux-disks", "all-answer"]

    def judge(self):
        for look in (op for op in self.of(None, "look") if op.ok):
            clock, look.boot, size, *lines = look.output.splitlines()
            look.files = dict(line.split(":", 1) for line in lines if ":" in line)
            self.expect("linux-memory", look.sent - 3 < int(clock) - look.wall < look.done + 2, f"its clock is {int(clock) - look.wall - look.done:.0f} s out", look)
            self.sizes(look, int(size.strip(" M")))
            self.forked(look) if look.parent else self.kept(look)
        for looks in group((op for op in self.of(None, "look") if op.ok), lambda op: op.name).values():
            for a, b in itertools.pairwise(looks):
                if not self.crashes(a.sent, b.done) and not any(a.done < op.sent < b.sent for op in self.of(a.name, "reboot", "restore")):
                    self.expect("back-only-on-crash", a.boot == b.boot, "it has booted though nothing crashed", a, b, self.during(a.sent, b.done))
        for write in (op for op in self.of(None, "write") if op.ok):
            self.expect("linux-disks", write.exit == 0, "a write failed in the guest", write)
        for note in self.notes["answered"]:
            self.expect("all-answer", note.held, "it ran no command for 90 s", note, self.during(note.since - 10, note.until))
        for op in (op for op in self.of(None, "look", "write") if op.status == 503):
            self.expect("answer-in-time", op.done - op.sent < 10.5, "a refusal came late", op, self.during(op.sent, op.done))
        for op in self.of(None, "look", "write") if not self.of(None, "reboot") and not self.during(-INF, INF, {"kill", "power"}) else ():
            self.served(op)
        for op in self.of(None, "suspend", "flush", "checkpoint", "fork", "restore", "reboot"):
            self.expect("I9", op.done - op.sent < 89, "a save had no answer for 90 s", op)

    def served(self, op):
        """A machine that need not boot runs a command, unless a fault of the last 10 s excuses that. A full cache only makes wakes cold."""
        faults = [fault for fault in self.during(op.sent - 10, op.done) if fault.fault not in HARMLESS]
        if all(fault.fault == "drain" or fault.fault == "term" and op.via not in fault.hosts for fault in faults):
            promise = "F10" if self.during(-INF, op.done, {"cache_full"}) else "drain" if faults else "all-answer"
            self.expect(promise, op.ok, "a command failed with no fault to excuse it", op, faults)

    def sizes(self, look, size_mib):
        for grow in (op for op in self.of(look.name, "grow") if op.ok):
            if any(op.ok and grow.done < op.sent and op.done < look.sent for op in self.of(look.name, "reboot")):
                self.expect("L5", size_mib > grow.size * 0.9, "the root filesystem has not grown", grow, look)

    def writes(self, name, until):
        return [op for op in self.of(name, "write") if op.ok and op.exit == 0 and op.done < until]

    def checkpoint(self, name, id):
        """When the checkpoint was first asked for, and when it was acknowledged."""
        made = next(op for op in self.of(name, "checkpoint") if op.ok and op.json["id"] == id)
        return max(op.done for op in self.of(name, "write") if op.done < made.sent), made

    def saved_by(self, write, until):
        """The first acknowledged save of the write, if its guest lived to see one."""
        saves = self.of(write.name, "suspend", "flush", "checkpoint", "reboot", "status")
        return next((op for op in saves if op.ok and write.done < op.sent and op.done < until
                     and (op.op != "status" or op.json["state"] in ("asleep", "paused"))
                     and (op.epoch == write.epoch or not self.crashes(write.sent, op.done))), None)

    def kept(self, look):
        restores = [op for op in self.of(look.name, "restore") if (op.ok or op.unknown) and op.sent < look.done]
        for write in self.writes(look.name, look.sent):
            there = look.files.get(write.file) == write.file
            undone = [op for op in restores if self.checkpoint(look.name, op.checkpoint)[1].done < write.sent < op.sent]
            if write.file.startswith("/volume"):
                self.expect("volume-durable", there, "an fsynced file is gone or wrong", write, look)
            elif undone:
                self.expect("restore", not there or not any(op.ok for op in undone), "it has a file from after the checkpoint", write, look)
            elif write.lost:
                continue  # One loss is reported once.
            elif save := self.saved_by(write, look.sent):
                later = [op.op for op in self.of(look.name, "restore", "reboot") if op.ok and save.sent <= op.sent < look.sent]
                promise = later[0] if later else "disk-flushed"
                self.expect(promise, there, f"a file from before an acknowledged {save.op} is gone", write, save, look, self.during(write.sent, look.done))
            elif not self.crashes(write.sent, look.done):
                self.expect("back-only-on-crash", there, "a file is gone though nothing crashed", write, look, self.during(write.sent, look.done))
            write.lost = not there

    def forked(self, look):
        """A fork has the last file that its parent wrote before the fork or the checkpoint, and none from after it."""
        fork = next(op for op in self.of(look.parent, "fork") if op.ok and op.child == look.name)
        since, point = self.checkpoint(look.parent, fork.checkpoint) if fork.checkpoint else (fork.began, fork)
        on_root = [write for write in self.writes(look.parent, INF) if not write.file.startswith("/volume")]
        for write in [write for write in on_root if write.done <= since][-1:]:
            if point.epoch == write.epoch or not self.crashes(write.sent, point.done):
                self.expect("fork", look.files.get(write.file) == write.file, "it lacks a file of its parent's", write, point, look)
        for write in (write for write in on_root if write.sent > point.done):
            self.expect("fork", write.file not in look.files, "it has a later file", write, look)


if __name__ == "__main__":
    main(Saves, SavesVerdict)
