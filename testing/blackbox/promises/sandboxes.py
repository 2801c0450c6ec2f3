#!/usr/bin/env python3
"""Makes E2B's calls while hosts crash, hand over, are cut off and have wrong clocks.

Each sandbox has one client, which makes one call at a time. The verdict follows the set of states that the sandbox may be in.
"""
import collections, datetime, itertools, random, time
from judge import group
from rig import now
from trial import Trial, Verdict, main

State = collections.namedtuple("State", "earliest latest paused")  # Its timeout is between two times, or both are None.
CLOCK_S, LATE_S = 2.5, 11  # What `wrong-clock` allows, with slack; and for how long a call of unknown fate may take effect.


class Sandboxes(Trial):
    FAULTS, PAUSE_S = "kill power term drain isolate stop_guests stop_guests wrong_clock wrong_clock", 5

    def clients(self):
        self.numbers, self.living = itertools.count(1), {}
        self.write_down(note="clock", wall=time.time() - now())
        return [lambda number=number: self.client(number) for number in range(4)]

    def victim(self):
        return self.owner(self.dice.choice(list(self.living.values()) or ["none"]))

    def client(self, number):
        while not self.stop.is_set():
            tag, timeout, kills = f"tag{next(self.numbers)}", random.choice([40, 120, 300]), random.random() < 0.6
            body = {"templateID": "base", "timeout": timeout, "autoPause": not kills, "metadata": {"tag": tag}, "envVars": {"TAG": tag}}
            began, made = now(), self.insist(lambda: self.call("ask", None, "POST", "/sandboxes", body, {"Idempotency-Key": tag}))
            if made.status != 201:
                time.sleep(1)
                continue
            name = self.living[number] = made.json["sandboxID"]
            self.record("create", name, made, began=began, timeout=timeout, kills=kills, tag=tag)
            for _ in range(random.randint(10, 40)):
                if self.stop.wait(random.uniform(0.2, 1.5)) or self.act(name).status == 404:
                    break
            self.kill(name)

    def change(self, op, name, **body):
        reply = self.call(op, name, "POST", f"/sandboxes/{name}/{op}", body, **body)
        time.sleep(LATE_S * reply.unknown)
        return reply

    def info(self, name):
        return self.call("info", name, "GET", f"/sandboxes/{name}")

    def kill(self, name):
        self.insist(lambda: self.call("kill", name, "DELETE", f"/sandboxes/{name}"))
        self.info(name)

    def act(self, name):
        timeout = random.choice([10, 30, 60, 200])
        weights, actions = zip((3, lambda: self.change("timeout", name, timeout=timeout)), (4, lambda: self.change("connect", name, timeout=timeout)),
                               (3, lambda: self.change("pause", name)), (3, lambda: self.shell("command", name, "echo $TAG; date +%s")),
                               (0.4, lambda: self.twice(name, "fork")), (0.4, lambda: self.twice(name, "snapshots")), (0.3, lambda: self.keep(name)))
        random.choices(actions, weights)[0]()
        return self.info(name)

    def twice(self, name, kind):
        """Forks or snapshots twice with one key, and then deletes what that made."""
        key, made = f"key{next(self.numbers)}", []
        for _ in range(2):
            reply = self.insist(lambda: self.call(kind, name, "POST", f"/sandboxes/{name}/{kind}", {}, {"Idempotency-Key": key}))
            if reply.status == 201:
                made.append(reply.json.get("snapshotID") if kind == "snapshots" else reply.json[0].get("sandbox", {}).get("sandboxID"))
        self.write_down(note="repeat", kind=kind, name=name, made=(made := list(filter(None, made))))
        for other in set(made):
            self.fleet.insist("DELETE", f"/v1/machines/{other}")

    def keep(self, name):
        """Forks through Roost's own API, which cannot ask for a kill, and lets a short timeout of the fork pass."""
        child = f"kept{next(self.numbers)}"
        if (made := self.call("ask", name, "POST", f"/v1/machines/{name}/fork", {"name": child})).status == 201:
            self.record("create", child, made, kills=False)
            self.change("timeout", child, timeout=2), time.sleep(7), self.info(child), self.kill(child)


class SandboxesVerdict(Verdict):
    NEEDS = ["E1", "e2b-durable"]

    def judge(self):
        self.wall = self.notes["clock"][0].wall
        for ops in group((op for op in self.ops if op.name), lambda op: op.name).values():
            if ops[0].op == "create":
                self.follow(*ops)
        for note in (note for note in self.notes["repeat"] if len(note.made) == 2):
            self.expect("idempotency", note.made[0] == note.made[1], note)
        for op in self.of(None, "info", "timeout", "connect", "kill"):
            self.expect("answer-in-time", op.done - op.sent < 10.5, op, self.during(op.sent, op.done))

    def follow(self, birth, *ops):
        states = {State(birth.began + birth.timeout, birth.done + birth.timeout, False)} if birth.timeout else {State(None, None, None)}
        killed, change = None, birth
        for op in ops:
            if op.op == "kill" and (op.ok or op.unknown):
                killed = op
            elif op.status == 404:
                timed_out = birth.kills and any(s.earliest is not None and s.earliest - CLOCK_S < op.done for s in states)
                return self.expect("E1", killed or timed_out, "a sandbox is gone that nobody killed", birth, states, op)
            elif op.op == "info" and op.ok:
                self.expect("deleted-stays", not (killed and killed.ok), killed, op)
                states = self.shown(birth, change, op, states)
            elif op.op == "command" and op.ok and op.exit == 0:
                tag, clock = op.output.split("\n")[:2]
                self.expect("e2b-durable", tag == birth.tag, "its variable is wrong", op)
                self.expect("linux-memory", op.sent - 3 < int(clock) - self.wall < op.done + 2, f"its clock is {int(clock) - self.wall - op.done:.0f} s out", op)
            if op.op in ("timeout", "connect", "pause", "command"):
                states, change = {new for state in states for new in self.after(op, state)}, op

    @staticmethod
    def after(op, state):
        """The states that a call may leave. One that fails may still have woken the sandbox."""
        unchanged = {state, state._replace(paused=None)} if op.op in ("connect", "command") else {state}
        if op.op == "pause":
            changed = State(None, None, True)
        elif op.op == "command":
            changed = state._replace(paused=False)
        else:
            times = op.sent + op.timeout, op.done + op.timeout + LATE_S * op.unknown
            extended = op.op == "connect" and state.earliest is not None
            changed = State(*(map(max, times, state[:2]) if extended else times), False if op.op == "connect" or state.paused is False else None)
        return {changed} if op.ok else {changed, *unchanged} if op.unknown else unchanged

    def shown(self, birth, change, info, states):
        """Judges what `info` shows, and returns the states that agree with it."""
        ends = datetime.datetime.fromisoformat(info.json["endAt"].replace("Z", "+00:00")).timestamp() - self.wall
        evidence = states, f"it ends at {ends:.1f} and is {info.json['state']}, at {info.sent:.1f} through h{info.via}", change, self.during(change.sent - 5, info.done)
        if birth.tag:
            self.expect("e2b-durable", info.json["metadata"] == {"tag": birth.tag}, "its metadata is wrong", info)
        if birth.kills and not self.during(info.sent - 15, info.done):
            self.expect("E1", any(s.latest is None or s.latest + 10 > info.sent for s in states), "it has outlived its timeout", *evidence)
        cut_off = {host for split in self.during(change.sent - 5, info.done, {"split"}) for host in split.hosts}
        if info.via != change.via and cut_off & {info.via, change.via}:
            return states  # A host that is cut off may lag behind what others have answered.
        timed = {s for s in states if s.latest is None or s.earliest - CLOCK_S < max(info.done, ends) and (ends < s.latest + CLOCK_S or s.earliest < info.done + CLOCK_S)}
        self.expect("E1" if change.ok or change.unknown else "refusal-no-effect", timed, "its timeout is wrong", *evidence)
        must_run = lambda s: s.paused is False and s.earliest is not None and s.earliest - CLOCK_S > info.done
        must_be_paused = lambda s: s.paused and (change.op == "pause" and change.ok and info.via == change.via or not self.during(change.sent - 10, info.done))
        agreed = {s for s in timed if not (must_be_paused(s) if info.json["state"] == "running" else must_run(s))}
        if timed:
            self.expect("own-writes" if info.via == change.via else "e2b-crash", agreed, "its state is wrong", *evidence)
        return agreed or timed or {State(None, None, None), State(ends, ends, None)}


if __name__ == "__main__":
    main(Sandboxes, SandboxesVerdict)
