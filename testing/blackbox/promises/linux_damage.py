#!/usr/bin/env python3
"""Runs Linux machines on damaged packs of their root disks and volumes, and then puts the packs back.

A program may fail to read a file meanwhile, but may not read other bytes. Afterwards every file that was ever synced must be there.
"""
import itertools, re, time
from damage import IN_TIME_S, s3
from rig import given, in_parallel, now
from trial import Trial, Verdict, main

WRITE = "for f in {0} /volume/{0}; do head -c 600000 /dev/urandom > $f && sync $f $(dirname $f) && md5sum $f; done; true"
LOOK = "sync; echo 3 | sudo tee /proc/sys/vm/drop_caches > /dev/null; md5sum kept-* /volume/kept-* 2> /dev/null; true"
TIMEOUT_S = 90  # `shell` gives up after this long. Such a try was left hanging, and not broken off.


class LinuxDamage(Trial):
    HOSTS, PAUSE_S = 2, 0

    def clients(self):
        self.options.seconds, self.numbers = 0, itertools.count(1)
        self.names = [f"{log}-{start}" for log in ("machines", "volumes") for start in ("boots", "resumes")]
        in_parallel(self.found, self.names)
        return []

    def ask(self, name, call):
        return self.insist(lambda: self.call(call, name, "POST", f"/v1/machines/{name}/{call}"), 40)

    def write(self, name, seconds):
        self.insist(lambda: self.shell("write", name, WRITE.format(f"kept-{next(self.numbers)}")), seconds)

    def found(self, name):
        self.fleet.insist("POST", "/v1/volumes", {"name": name, "size_mib": 32})
        given(self.fleet.insist("POST", "/v1/machines", {"name": name, "image": "base", "volume": name, "idle_timeout_ms": 0}).status == 201, "no machine")
        for _ in range(3):
            self.write(name, 90), self.ask(name, "flush")
        self.ask(name, "reboot" if name.endswith("boots") else "suspend")

    def spoil(self, name):
        """Flips bits all over the chunks of some packs. Their records, which are at their ends, stay readable."""
        listing = s3(self.fleet, "GET", query=f"list-type=2&prefix={name.split('-')[0]}%2F{name}%2F").body.decode()
        packs = {key: body for key in re.findall("<Key>(.*?)</Key>", listing) if len(body := s3(self.fleet, "GET", key).body) > 20000}
        chosen = dict(self.dice.sample(sorted(packs.items()), self.dice.choice([1, (len(packs) + 1) // 2, len(packs)])))
        for key, body in chosen.items():
            spoiled = bytearray(body)
            for at in range(0, len(body) - 16000, self.dice.choice([3000, 200000])):
                spoiled[at] ^= 1
            s3(self.fleet, "PUT", key, body=bytes(spoiled))
        self.write_down(note="spoiled", name=name, keys=list(chosen), of=len(packs))
        return chosen

    def replace_hosts(self, meanwhile):
        with self.faults.fault("power", self.faults.hosts):
            in_parallel(lambda host: self.fleet.kill(host, power_cut=True), self.faults.hosts)
        result = meanwhile()
        in_parallel(self.faults.start, self.faults.hosts)
        return result

    def look(self, name, seconds, **facts):
        reply = self.insist(lambda: self.shell("look", name, LOOK, **facts), seconds)
        self.write_down(note="answered", name=name, held=reply.status == 200, error=reply.headers.get("roost-error"), last=repr(reply), **facts)

    def watch(self, name, until):
        while now() < until:
            self.look(name, 0, whole=False), time.sleep(0.5)

    def finish(self):
        time.sleep(3)
        packs = self.replace_hosts(lambda: {key: body for name in self.names for key, body in self.spoil(name).items()})
        in_parallel(lambda name: (self.look(name, 30, whole=False, damaged=True), self.write(name, 5)), self.names)
        logs = "".join(map(self.fleet.log, self.faults.hosts))
        self.write_down(note="named", keys=[key for key in packs if key in logs])
        for key, body in packs.items():
            if s3(self.fleet, "GET", key).status == 200:
                s3(self.fleet, "PUT", key, body=body)
        self.write_down(note="repairs", at=(repaired := now()))
        in_parallel(lambda name: self.watch(name, repaired + IN_TIME_S), self.names)
        in_parallel(lambda name: (self.look(name, 60, whole=False), self.ask(name, "reboot"), self.look(name, 90, whole=True), self.ask(name, "suspend")), self.names)
        self.replace_hosts(lambda: None)
        in_parallel(lambda name: self.look(name, 90, whole=True), self.names)


class LinuxDamageVerdict(Verdict):
    NEEDS = ["linux-disks", "F12"]

    def judge(self):
        sums = lambda op: {file: sum for sum, file in map(str.split, op.output.splitlines())}
        for op in (op for op in self.of(None, "look") if op.ok):
            written = {file: sum for write in self.of(op.name, "write") if write.ok and write.done < op.sent for file, sum in sums(write).items()}
            for file, sum in written.items():
                self.expect("linux-disks", sums(op).get(file, None if op.whole else sum) == sum, file, op)
        for repairs in self.notes["repairs"]:
            for op in (op for op in self.of(None, "look") if op.sent > repairs.at + IN_TIME_S):
                self.expect("F12", (op.json or {}).get("error", {}).get("code") != "damaged", "a machine was called damaged though its packs are back", op)
        for note in self.notes["answered"]:
            note.whole and self.expect("F12", note.held, "a machine did not answer once its packs were back", note)
            if note.damaged and not note.held:
                self.expect("F12", note.error == "damaged" or self.cut_then_refused(note.name), "a damaged machine was neither served nor refused as damaged", note)
                self.expect("F12", any(f"/{note.name}/" in key for key in self.notes["named"][0].keys), "no log names the damaged pack", note)

    def cut_then_refused(self, name):
        """A command that meets the damage is broken off with its guest, which is no refusal. The next clear answer must then be `damaged`."""
        last = [op for op in self.of(name, "look") if op.damaged][-1]
        later = [op for op in self.of(name, "write") if op.sent >= last.done]
        answer = next((op for op in [last, *later] if not op.unknown or op.done - op.sent >= TIMEOUT_S), last)
        return answer.status == 503 and (answer.json or {}).get("error", {}).get("code") == "damaged" and answer is not last


if __name__ == "__main__":
    main(LinuxDamage, LinuxDamageVerdict)
