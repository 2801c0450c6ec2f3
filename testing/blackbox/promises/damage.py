#!/usr/bin/env python3
"""Damages objects in the bucket of a fleet that has lost every host, and starts new hosts on it.

Each family is a probe with a volume and a checkpoint, and a fork of it. Most families have one object spoiled. Nothing may
answer with other bytes than it was given, and the other families must carry on. Then the object is put back, or the family is
deleted and its names are used again.
"""
import hashlib, hmac, random, re, time, urllib.parse
from record import page
from rig import BUCKET, PORT, SECRETS, given, in_parallel, now
from trial import Trial, Verdict, main

FAMILIES, FIRST = 16, 16
IN_TIME_S = 10.5  # For any answer, and for refusals to end after a fault. It includes the slack.
HARMS = "flip", "flip_end", "cut", "empty", "junk", "lose", "swap"


def s3(fleet, method, key="", query="", body=None):
    """A signed call on the bucket itself."""
    stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = {"host": f"{BUCKET}:{PORT}", "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": stamp}
    path, scope, names = urllib.parse.quote(f"/roost/{key}".rstrip("/")), f"{stamp[:8]}/us-east-1/s3/aws4_request", ";".join(headers)
    request = "\n".join([method, path, query, *(f"{name}:{value}" for name, value in headers.items()), "", names, "UNSIGNED-PAYLOAD"])
    secret = ("AWS4" + SECRETS["AWS_SECRET_ACCESS_KEY"]).encode()
    for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"]:
        secret = hmac.digest(secret, part.encode(), "sha256")
    headers["Authorization"] = f"AWS4-HMAC-SHA256 Credential=rig/{scope}, SignedHeaders={names}, Signature={secret.hex()}"
    return fleet.exchange("bucket", method, f"{path}?{query}".rstrip("?"), body, headers)


class Damage(Trial):
    LINUX, PAUSE_S = False, 0

    def clients(self):
        self.options.seconds, self.given = 0, {}
        in_parallel(self.found, range(FAMILIES), 4)
        return []

    def api(self, op, name, method, path, body=None):
        """Tries until the answer is final, as `damaged` is."""
        deadline = now() + 30
        while (reply := self.call(op, name, method, path, body)).retryable and reply.headers.get("roost-error") != "damaged" and now() < deadline:
            time.sleep(0.5)
        self.write_down(note="final", call=op, name=name, status=reply.status, error=reply.headers.get("roost-error"), phase=self.phase, text=repr(reply))
        return reply

    phase = "before"

    def write(self, name, spaces, count):
        runs = [{"space": space, "page": FIRST + random.randrange(600 - count), "count": count, "seed": random.getrandbits(50)} for space in spaces]
        given((reply := self.fleet.call("POST", "/work", {"write": runs}, to=name)).status == 200, f"no write: {reply}")
        self.given[name].update({(run["space"], run["page"] + at): run["seed"] for run in runs for at in range(count)})

    def found(self, number):
        name, fork, volume, spaces = f"m{number}", f"f{number}", f"v{number}", ["memory", "disk", "volume"]
        self.given[name] = {}
        self.api("volume", volume, "POST", "/v1/volumes", {"name": volume, "size_mib": 4})
        self.api("create", name, "POST", "/v1/machines", {"name": name, "volume": volume, "memory_mib": 4, "disk_mib": 4, "idle_timeout_ms": 0})
        for step, count in enumerate([random.choice([40, 550]), 30, 8, 3]):
            self.write(name, spaces, count)
            if step == 1:
                self.api("checkpoint", name, "POST", f"/v1/machines/{name}/checkpoints", {})
                self.api("fork", name, "POST", f"/v1/machines/{name}/fork", {"name": fork})
                self.given[fork] = {cell: seed for cell, seed in self.given[name].items() if cell[0] == "disk"}
                self.write(fork, spaces[:2], 10), self.api("suspend", fork, "POST", f"/v1/machines/{fork}/suspend")
            self.api("suspend", name, "POST", f"/v1/machines/{name}/suspend")

    def keys(self, log):
        listing = s3(self.fleet, "GET", query=f"list-type=2&prefix={urllib.parse.quote(log + '/', safe='')}")
        return re.findall("<Key>(.*?)</Key>", listing.body.decode())

    def spoil(self, number):
        """The last object of a log is never lost or swapped, since a log that is only a little behind cannot be told from a whole one."""
        log, how = self.faults.deal("machines/m", "machines/m", "machines/f", "volumes/v") + str(number), self.faults.deal(*HARMS)
        given(keys := self.keys(log), f"{log} has no objects")
        how = "flip" if len(keys) < 2 and how in ("lose", "swap") else how
        key = self.dice.choice(keys[:-1] if how in ("lose", "swap") else keys + keys[-1:] * 2)
        old = s3(self.fleet, "GET", key).body
        flipped = lambda at: old[:at] + bytes([old[at] ^ 4]) + old[at + 1:]
        new = {"flip": lambda: flipped(self.dice.randrange(len(old))), "flip_end": lambda: flipped(self.dice.randrange(max(len(old) - 200, 0), len(old))),
               "cut": lambda: old[:self.dice.randrange(len(old))], "empty": lambda: b"", "junk": lambda: self.dice.randbytes(len(old)),
               "lose": lambda: None, "swap": lambda: s3(self.fleet, "GET", keys[-1]).body}[how if old else "empty"]()
        given(s3(self.fleet, "DELETE" if new is None else "PUT", key, body=new).status in (200, 204), "the bucket refused the damage")
        self.write_down(note="spoiled", family=number, key=key, how=how, size=len(old), place=keys.index(key), of=len(keys))
        return key, old

    def read(self, name):
        for space in ["volume"] * name.startswith("m") + ["disk", "memory"]:
            deadline, final = now() + 25, False
            while not final:
                reply = self.fleet.call("GET", f"/{space}/{FIRST}?count=600", to=name)
                error = reply.headers.get("roost-error")
                final = not reply.retryable or error == "damaged" or now() > deadline
                pages = {FIRST + at // 4096: reply.body[at:at + 4096] for at in range(0, len(reply.body), 4096)} if reply.status == 200 else {}
                right = lambda number: page(seed, number) if (seed := self.given[name].get((space, number))) else bytes(4096)
                wrong = [number for number in pages if pages[number] != right(number)]
                self.record("read", name, reply, space=space, phase=self.phase, wrong=len(wrong), blank=bool(pages) and not any(reply.body),
                            error=error, final=final)
                final or time.sleep(1)

    def watch(self, name, until):
        """Reads a machine again and again, the last time after `until`."""
        while now() < until:
            self.read(name), time.sleep(0.5)
        self.read(name)

    def replace_hosts(self, meanwhile):
        with self.faults.fault("power", self.faults.hosts):
            in_parallel(lambda host: self.fleet.kill(host, power_cut=True), self.faults.hosts)
        result = meanwhile()
        in_parallel(self.faults.start, self.faults.hosts)
        return result

    def begin_again(self, number):
        for name in self.dice.sample([f"m{number}", f"f{number}"], 2):
            self.api("delete", name, "DELETE", f"/v1/machines/{name}")
        self.api("delete", f"v{number}", "DELETE", f"/v1/volumes/v{number}")
        self.found(number)

    def finish(self):
        time.sleep(5)
        victims = self.dice.sample(range(FAMILIES), FAMILIES * 3 // 4)
        spoiled = self.replace_hosts(lambda: {number: self.spoil(number) for number in victims})
        fsck = self.fleet.cli("fsck", *self.fleet.store)
        self.write_down(note="damaged-fsck", status=fsck.returncode, text=fsck.stdout[-6000:])
        self.phase = "damaged"
        in_parallel(self.read, list(self.given))
        for number in victims[::2]:
            s3(self.fleet, "PUT", spoiled[number][0], body=spoiled[number][1])
        self.phase, repaired = "put back", now()
        self.write_down(note="repairs", put_back=victims[::2], deleted=victims[1::2], at=repaired)
        in_parallel(lambda name: self.watch(name, repaired + IN_TIME_S), [name for name in self.given if int(name[1:]) not in victims[1::2]])
        self.phase = "repaired"
        in_parallel(self.begin_again, victims[1::2], 4)
        in_parallel(self.read, list(self.given))
        in_parallel(lambda name: self.api("suspend", name, "POST", f"/v1/machines/{name}/suspend"), list(self.given))
        self.replace_hosts(lambda: None)
        self.phase = "afterwards"
        in_parallel(self.read, list(self.given))
        for host in self.faults.hosts:
            self.faults.revive(host)


class DamageVerdict(Verdict):
    NEEDS = ["damage", "F12", "volume-durable"]

    def judge(self):
        spoiled = {note.family: note for note in self.notes["spoiled"]}
        for op in self.of(None, "read"):
            harm = spoiled.get(int(op.name[1:]))
            if op.ok:  # Memory that cannot be read is lost, and then the machine boots.
                booted = op.space == "memory" and op.blank and harm and not harm.key.startswith("volumes")
                self.expect({"volume": "volume-durable", "disk": "disk-flushed", "memory": "memory-resumed"}[op.space], not op.wrong or booted, op, harm)
            self.expect("answer-in-time", op.done - op.sent <= IN_TIME_S, op)
            if op.phase == "put back":  # Every try counts. Only a machine that the damage had refused may still be, and only for 10 s.
                earlier = [x for x in self.of(op.name, "read") if x.done <= op.sent and x.final]
                lingers = harm and op.error == "damaged" and op.sent < self.notes["repairs"][0].at + IN_TIME_S and any(
                    x.error == "damaged" for x in earlier) and not any(x.ok and x.phase == op.phase and x.space == op.space for x in earlier)
                self.expect("F12", op.ok or lingers, "a machine was refused though its objects are whole", op, harm)
            elif not op.final:
                continue
            elif harm and op.phase == "damaged":
                self.expect("damage", op.ok or op.error == "damaged", "a damaged machine was refused for another reason", op, harm)
            else:
                self.expect("F12", op.ok, "a machine that is sound was not served", op, harm)
        for note in self.notes["final"]:
            self.expect("damage" if note.call == "delete" else "F12", 200 <= note.status < 300, note, spoiled.get(int(note.name[1:])))
        for made in self.of(None, "create"):
            before = [op.epoch for op in self.ops if op.name == made.name and op.done < made.sent and op.ok]
            made.ok and self.expect("epoch-order", made.epoch > max(before, default=0), made)
        for note in self.notes["damaged-fsck"]:
            self.expect("fsck", note.status == 1, note)


if __name__ == "__main__":
    main(Damage, DamageVerdict)
