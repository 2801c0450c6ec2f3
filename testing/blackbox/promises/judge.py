#!/usr/bin/env python3
"""Checks a history from record.py against journal/promises.md, offline:  judge.py HISTORY

It knows only what clients saw, and which faults there were. Within an epoch each page must be a register. What an epoch
begins with must be explained by one lawful `Origin`: the epoch before it, a save, a checkpoint, or a new machine.
"""
import bisect, collections, functools, itertools, json, sys

INF = float("inf")
LEASE, SLACK = 2.4, 0.5  # The shortest term that the documents name, and what a busy client may add to a time.
ZONED_RIDE_OUT_S, ZONED_OUTAGE_S = 35, 30  # The default across zones, and the outage that it covers.
HAND_OVER_S = 8  # How long a host that has returned is given, with no other fault, to hand its guests over.
STALLS = {"stop", "guest_stop", "outage", "cut_bucket", "flaky", "starve", "split", "slow_link", "narrow_link", "listings", "cache_stall"}
SLOW_SAVES = {"flaky", "starve", "slow_link", "narrow_link"}  # A save may be slow and yet be making progress.
HARMLESS = {"start", "clock", "cache_full"}  # These excuse no refusal.
SAVES, MOVES_DATA = {"suspend", "checkpoint", "flush"}, {"suspend", "checkpoint", "flush", "fork", "restore", "reboot"}
CODES = {400: "bad_request", 401: "unauthorized", 403: "forbidden", 404: "not_found", 502: "interrupted", 503: "unavailable overloaded unsynced",
         409: "name_taken volume_attached epoch_mismatch", 422: "unprocessable", 507: "fleet_full"}
Write = collections.namedtuple("Write", "sent done counter op")  # It took effect between `sent` and `done`.
Window = collections.namedtuple("Window", "epoch since until")  # An epoch's state at some moment between two times.
Origin = collections.namedtuple("Origin", "promise disks memories may_boot")  # With no disks, it is a new machine.


class Line:
    """A line of the history. What it lacks is None."""
    def __init__(self, fields): self.__dict__.update(fields, line=fields)
    def __getattr__(self, _): return None
    def __repr__(self): return json.dumps(self.line)[:420]


def group(items, key):
    groups = collections.defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def latest(pairs):
    """For (time, value) pairs, a function that gives the highest value from before a time."""
    times, values = zip((-INF, -INF), *sorted(pairs))
    values = list(itertools.accumulate(values, max))
    return lambda time: values[max(bisect.bisect_left(times, time) - 1, 0)]


def cells(op):
    return [(run["space"], run["page"] + i) for run in op.runs or () for i in range(run["count"])]


def seen(op):
    return [((op.space, op.page + i), seed) for i, seed in enumerate(op.seeds or ())]


def superseded(checkpoint: str | None) -> int | None:
    """The epoch whose guest that is, if Roost made the checkpoint for a silent host."""
    return int(checkpoint.removeprefix("superseded-")) if checkpoint and checkpoint.startswith("superseded-") else None


def precedes(a, b):
    return a.done < b.sent or None not in (a.counter, b.counter) and a.counter < b.counter


class Epoch:
    def __init__(self, name, number, answers, before):
        self.name, self.number, self.answers, self.before, self.after = name, number, answers, before, None
        self.first, self.last = min(op.done for op in answers), max(op.sent for op in answers)
        self.opens = before.last if before else -INF  # It began between `opens` and `first`.
        # The last sign of its owner's life. Checkpoints are listed without one.
        self.alive = max((op.sent for op in answers if op.op != "checkpoints"), default=self.opens)
        self.visits = [op for op in answers if op.guest]
        self.hosts = {op.host or op.json["host"] for op in answers if op.host or op.state}
        self.start, self.writes, self.own, self.boot, self.counter, self.volume = {}, collections.defaultdict(list), {}, None, None, None

    wrong = False
    def __repr__(self): return f"{self.name}@{self.number}"
    def may_take(self, op): return op.epoch == self.number if op.ok else op.unknown and op.until > self.opens and op.sent < self.closes
    closes = property(lambda self: self.after.first if self.after else INF)


class Judge:
    def __init__(self, lines):
        lines = [Line(line) for line in lines]
        self.checked, self.broken = collections.Counter(), collections.defaultdict(list)
        self.faults, self.notes = [x for x in lines if x.fault], group(lines, lambda x: x.note)
        self.ops = sorted((x for x in lines if x.op), key=lambda op: op.done)
        for op in self.ops:
            op.ok, op.unknown = 200 <= op.status < 300, op.status in (-1, 502) and not op.abort
            op.until = op.done if op.ok else self.horizon(op) if op.unknown else -INF
            body = op.json if op.ok and isinstance(op.json, dict) else {}
            op.counter, op.state, op.adds = body.get("counter"), body.get("state"), op.op in ("work", "count")
        self.by_name, self.writes = group(self.ops, lambda op: op.name), {op.seed: op for op in self.ops if op.seed}
        self.of = lambda name, *kinds, index=group(self.ops, lambda op: (op.name, op.op)): [op for kind in kinds for op in index[name, kind]]
        self.repeats(), self.find_epochs()
        for check in (self.within, self.between):
            [check(epoch) for epoch in sorted(self.epoch.values(), key=lambda epoch: epoch.first)]
        for name in self.epochs:
            self.order(name), self.names(name), self.settings(name), self.checkpoints(name)
        self.volumes(), self.tokens(), self.lists(), self.answers(), self.zones(), self.lingering(), self.fleet()

    def expect(self, promise, held, *evidence):
        self.checked[promise] += 1
        held or self.broken[promise].append(evidence)

    def during(self, since, until, kinds=None, host=None):
        return [f for f in self.faults if f.start < until and f.end > since and (not kinds or f.fault in kinds) and (host is None or host in f.hosts)]

    def horizon(self, op):
        """The last time at which a request of unknown fate may take effect. This is how `delivery` is checked."""
        if op.guest:  # It has 10 s from its arrival, and then the guest's own time if that was stalled.
            until = max([op.sent + (op.slow or 0)] + [f.end for f in self.during(op.sent, op.done, {"stop"}, op.via)]) + 10 + SLACK
            return max([until] + [f.end + 1 for f in self.during(op.sent, until, STALLS - {"split"}) if f.name in (None, op.name)])
        until, late = max(op.done, op.sent + 10), self.notes["run"][0].late or 5
        while (later := max([f.end + 10 + late * (f.how == "late") for f in self.during(op.sent, until, STALLS)], default=0)) > until:
            until = later
        return until

    def repeats(self):
        """All tries with one Idempotency-Key that got one answer count as one call. Once its thing is gone, a key makes another."""
        for tries in group((op for op in self.ops if op.key), lambda op: op.key).values():
            first = next((op for op in tries if op.ok), None)
            for op in tries if first else ():
                op.first = first if op is not first and (op.ok or op.sent > first.done) else None
            for call, *others in group((op for op in tries if op.ok), lambda op: json.dumps(op.json)).values():
                call.sent_itself, call.sent = call.sent, min(op.sent for op in tries if op.unknown or op is call or op in others)
                for op in others:
                    op.repeats = call

    def find_epochs(self):
        self.epochs, self.epoch, answers = {}, {}, collections.defaultdict(list)
        for op in self.ops:
            if op.op == "fork" and op.ok and not op.repeats:  # It speaks for two machines.
                op.source = Line({"op": "forked", "name": op.parent, "sent": op.sent, "done": op.done, "epoch": op.epoch, "ok": True})
                op.epoch = op.json["epoch"]
                answers[op.parent].append(op.source)
            if op.ok and op.epoch > 0 and not op.repeats and op.state not in ("unknown", "orphaned") and op.op != "service":  # Those need no owner.
                answers[op.name].append(op)
        for name, ops in answers.items():
            self.epochs[name], epoch = [], None
            for number, own in sorted(group(ops, lambda op: op.epoch).items()):
                epoch = self.epoch[name, number] = Epoch(name, number, own, before := epoch)
                epoch.birth = next((op for op in own if op.op in ("create", "fork")), None)
                ended = not before or any(op.op == "delete" for op in before.answers)
                epoch.life = [] if epoch.birth or ended else before.life  # The epochs of one machine.
                epoch.life.append(epoch), self.epochs[name].append(epoch)
                if before:
                    before.after = epoch
                if volume := next((op.volume for op in self.of(name, "create")), None):  # A volume's name is used again, too.
                    epoch.volume = volume, sum(op.ok and op.done < epoch.first for op in self.of(volume, "volume"))

    def within(self, epoch):
        self.expect("one-host", len(epoch.hosts) <= 1, epoch, epoch.hosts)
        spans = collections.defaultdict(dict)  # For each page and value: the first time that it was surely there, and the last.
        for op in epoch.visits:
            for cell, seed in seen(op) + [(cell, op.seed) for cell in cells(op)]:
                write = self.writes.get(seed)
                if seed and op.seeds:
                    real = write and write.sent < op.done and cell in cells(write)
                    self.expect("nothing-lost", real, "a page that nobody wrote there", cell, op)
                    if not real or not (write.ok or write.unknown):
                        real and self.expect("plain-http" if write.abort else "refusal-no-effect", False, write, op)
                        continue
                if own := write and write.name == epoch.name and epoch.may_take(write):
                    epoch.own.setdefault(seed, Write(write.sent, min(write.until, op.done), write.counter, write))
                    seed in spans[cell] or epoch.writes[cell].append(Write(write.sent, write.done if write.ok else op.done, write.counter, write))
                else:
                    epoch.start[cell] = seed
                done, sent, _ = spans[cell].get(seed) or (write.until if own else -INF, -INF, op)
                spans[cell][seed] = min(done, op.done), max(sent, op.sent), op
        for cell, values in spans.items():
            ordered = sorted(values.values(), key=lambda span: span[:2])
            times, highest = [span[0] for span in ordered], list(itertools.accumulate(ordered, lambda a, b: max(a, b, key=lambda span: span[1])))
            for at, (done, sent, op) in enumerate(ordered):
                rival = highest[count - 1] if (count := min(at, bisect.bisect_left(times, sent))) else None
                self.expect("nothing-lost", not rival or rival[1] <= done, "two values of one page cross", epoch, cell, op, rival)
        for op in epoch.visits:
            for pair in itertools.pairwise(seen(op)):
                for (_, seed), (cell, other) in (pair, pair[::-1]):
                    if (write := epoch.own.get(seed)) and write.op.ok and cell in cells(write.op):
                        self.expect("put-whole", other in epoch.own and not precedes(epoch.own[other], write), cell, write.op, op)
        self.count(epoch)

    def count(self, epoch):
        """The counter counts each request once. Only a request of unknown fate may explain a step that nobody was told of."""
        epoch.points = points = sorted((op for op in epoch.visits if op.counter is not None), key=lambda op: (op.counter, not op.adds))
        epoch.spare = spare = sorted((op for op in self.of(epoch.name, "work", "count") if op.unknown and epoch.may_take(op)), key=lambda op: op.until)
        if points:
            first, highest, spare = points[0], latest((op.done, op.counter) for op in points), list(spare)
            epoch.boot, high = first.json["boot_id"], first.counter - first.adds
            epoch.counter = high - sum(op.sent < first.done for op in spare), high
        for a, b in itertools.pairwise(points):
            self.expect("nothing-lost", b.json["boot_id"] == epoch.boot and b.counter - b.adds >= max(a.counter, highest(b.sent)), epoch, a, b)
            fits = [op for op in spare if op.sent < b.done and op.until > a.sent][:max(gap := b.counter - b.adds - a.counter, 0)]
            self.expect("at-most-once", gap <= len(fits), "the counter took a step that no request explains", a, b)
            [spare.remove(op) for op in fits]
        for op in epoch.visits:
            op.wake == "boot" and self.expect("wake-header", op.sent < min(x.done for x in epoch.visits), op)
            op.counter is None or self.expect("address", op.json["name"] == op.name, op)

    def crashes(self, old, new):
        """The faults that may lawfully have cost `old` its unsaved state."""
        def alone(since, until):  # For how long others could reach the bucket.
            return until - since - sum(min(f.end, until) - max(f.start, since) for f in self.during(since, until, {"outage"}))
        host = int(min(old.hosts)[1:]) if old.hosts else None
        claimed = not old.hosts or old.hosts != new.hosts or new.number > old.number + 1
        found = self.during(old.alive, new.first, {"kill", "power"}, host)
        found += [f for f in self.during(-INF, new.first, {"cache"}, host) if not self.during(f.end, old.alive, {"start"}, host)]
        away = [f for f in self.during(old.alive - 1, new.first, {"stop"}, host) if f.end - f.start > LEASE]
        away += [f for f in self.during(old.alive - 3, new.first, {"cut_bucket"}, host) if alone(f.start, f.end) > LEASE]
        away += [n for n in self.notes["unrenewed"] if host in (None, n.host) and n.end > old.alive and n.start < new.first and alone(n.start, n.end) > LEASE
                 and any(len(f.hosts) == 1 for f in self.during(n.start, n.start + LEASE, {"flaky", "cut_bucket"}, n.host))]
        asks = [op for op in self.ops if old.name in (op.name, op.parent) and op.op != "status" and op.status not in (0, 401)] if away else []
        return found + [f for f in away if claimed and (new.first - f.start > 20 and self.during(f.end, f.start + 20, STALLS) or f.end - f.start > 17 or any(
            op.done > f.start and (op.sent < f.end + 3 or self.during(f.end, op.sent, STALLS)) for op in asks))]

    def changed(self, epoch, since, space):
        """Whether a write from after `since` may be in the disk or the volume with which `epoch` began."""
        lost = lambda cell: cell in epoch.start and (epoch.start[cell] == 0 or self.writes[epoch.start[cell]].until < since)
        return any(op.until > since and op.sent < epoch.first and op.epoch < epoch.number and any(cell[0] == space and not lost(cell) for cell in cells(op))
                   for op in self.of(epoch.name, "work", "put"))

    def blank(self, epoch, time):
        """Whether the machine may have had no memory at that time."""
        return not any(op.done < time for op in epoch.visits) and not self.known_boot(epoch) and (epoch.wrong or any(o.may_boot for o in self.origins(epoch)))

    def known_boot(self, epoch):
        if not hasattr(self, "boots"):
            self.boots = {op.json["boot_id"]: op.done for op in reversed(self.ops) if op.counter is not None}
        return self.boots.get(epoch.boot, INF) < epoch.opens

    def saved(self, op, epoch):
        """The origin of an epoch that a restore or a fork began."""
        if old := self.epoch.get((op.parent or op.name, superseded(op.checkpoint))):
            return self.set_aside(old, op)
        made = [x for x in self.of(op.parent or op.name, "checkpoint") if x.ok and not x.repeats and x.json["id"] == op.checkpoint and x.sent < op.until]
        windows = [Window(self.epoch[x.name, x.epoch], x.sent, x.done) for x in made or [op.source] if x] or \
            [Window(other, op.sent, op.until) for other in self.epochs.get(op.parent, ()) if other.opens < op.until and other.closes > op.sent]
        boots = op.parent and any(w.epoch.volume for w in windows)
        may_boot = boots or any(self.blank(w.epoch, w.since) or self.changed(epoch, w.since, "volume") for w in windows)
        return Origin(op.op, windows, [] if boots else windows, may_boot)

    def set_aside(self, old: Epoch, op: Line) -> Origin:
        """A silent host's guest has all that it acknowledged. Only its own death or a later write to its volume costs it its memory."""
        end, boots = [Window(old, INF, INF)], op.parent and old.volume
        later = (x for x in self.of(old.name, "work", "put") if x.sent < op.until and (x.epoch > old.number if x.ok else x.until > old.last))
        died = any(f.name == old.name for f in self.during(old.opens, op.until, {"guest_kill"}))
        may_boot = boots or died or self.blank(old, INF) or any(cell[0] == "volume" for x in later for cell in cells(x))
        return Origin("set-aside", end, [] if boots else end, may_boot)

    def was_taken(self, id: str, life: list[Epoch], op: Line) -> bool:
        """Whether the checkpoint may be the guest of an earlier epoch of this machine, whose host fell silent."""
        if not (number := superseded(id)) or not life[0].number <= number < op.epoch:
            return False
        old = max((epoch for epoch in life if epoch.number <= number), key=lambda epoch: epoch.number)
        host = int(min(old.hosts)[1:]) if old.hosts and old.number == number else None  # No client may have seen that epoch.
        return bool(self.during(old.alive - 3, min(old.closes, op.done), {"stop", "cut_bucket", "flaky"}, host))

    @functools.cache
    def must_be_kept(self, old: Epoch) -> float:
        """If a stop alone has cost this epoch state, the time from which its guest must be a checkpoint."""
        new = old.after
        if not new or new.life is not old.life or new.number > old.number + 1 or not old.visits or not new.points or len(self.origins(new)) != 2:
            return INF
        faults = self.during(old.alive - 1, new.first)
        if [f.fault for f in faults] != ["stop"] or self.during(faults[0].end + 1e-6, faults[0].end + HAND_OVER_S):
            return INF
        asked = any(op.sent < new.first and op.until > old.last for op in self.of(old.name, "restore", "reboot", "delete"))
        pages = {cell: seed for cell, seed in new.start.items() if cell[0] != "volume"}
        return faults[0].end + HAND_OVER_S if not asked and self.fits(Window(old, INF, INF), pages, new, new.boot, new.counter) else INF

    def after_crash(self, epoch):
        """The moments that a crash may go back to, and whether memory may be gone."""
        disks, memories, old, disk_floor, promise = [], [], epoch.before, None, "disk-moment"
        minute = max((op.sent for op in old.visits), default=-INF) - 60
        while True:
            saves = [op for op in old.answers if op.op in SAVES or op.op == "status" and op.state in ("asleep", "paused")]
            floor, memory_floor = (max((op.sent for op in saves if op.op != skip), default=-INF) for skip in (None, "flush"))
            if not disk_floor:
                disks.append(Window(old, max(floor, minute), INF))
                disk_floor, promise = saves, "disk-minute" if minute > max(floor, old.first) else "disk-flushed" if saves else promise
            memories.append(Window(old, memory_floor, INF))
            if memory_floor > -INF or old is old.life[0] or any(op.op in ("restore", "reboot") for op in old.answers) or len(old.hosts | old.before.hosts) > 1:
                break  # What an epoch begins with is in the bucket, unless its host has only taken a new lease.
            old = old.before
        since = max(memory_floor, old.opens)
        return Origin(promise, disks, memories, self.blank(old, since) or self.changed(epoch, since, "disk") or self.changed(epoch, since, "volume"))

    @functools.cache
    def origins(self, epoch):
        calls = [op for op in epoch.answers if op.op in ("create", "fork", "restore")]
        maybe = [op for op in self.of(epoch.name, "create", "fork", "restore", "reboot") if op.unknown and op.until > epoch.opens and op.sent < epoch.first]
        found = [Origin("settings", [], [], True) if op.op == "create" else self.saved(op, epoch) for op in calls or maybe if op.op != "reboot"]
        if not calls and epoch is not epoch.life[0]:
            old, end = epoch.before, [Window(epoch.before, INF, INF)]
            unseen = epoch.number > old.number + 1 and self.during(old.alive, epoch.first, {"kill", "power", "stop", "cut_bucket", "flaky", "guest_kill"})
            found.append(Origin("back-only-on-crash", end, end, self.blank(old, INF) or unseen and any(
                op.unknown and op.until > old.last and op.sent < epoch.first for op in self.of(epoch.name, "work", "put"))))
            if any(f.name == epoch.name for f in self.during(max((op.sent for op in old.visits), default=old.opens) - 1, epoch.first, {"guest_kill"})):
                found.append(self.after_crash(epoch)._replace(promise="F9", disks=end))
            if self.crashes(old, epoch):
                found.append(self.after_crash(epoch))
        if any(op.op == "reboot" for op in epoch.answers):
            return [o._replace(promise=o.promise.replace("back-only-on-crash", "reboot"), memories=[], may_boot=True) for o in found]
        return [o._replace(may_boot=True) for o in found] if not calls and any(op.op == "reboot" for op in maybe) else found

    def fits(self, window, pages, epoch=None, boot=None, counter=None):
        """None if the pages are those of one moment in the window, or else why not. With `epoch`, memory is resumed in that."""
        source, inside, outside, rest = window.epoch, [], [], {}
        for cell, seed in pages.items():
            if (op := self.writes.get(seed)) and op.name == source.name and source.may_take(op):
                inside.append(write := source.own.get(seed) or Write(op.sent, op.until, None, op))
                outside += [other for other in source.writes[cell] if precedes(write, other)]
            elif source.start.get(cell, seed) != seed:
                return f"{cell} has {seed}, which {source} never had", op
            else:
                outside += source.writes[cell]
                rest.update({} if cell in source.start else {cell: seed})
        if boot and source.boot not in (None, boot):
            return f"{source} had another boot id",
        if boot and source.boot:
            if not source.counter[0] <= counter[1] or counter[0] > source.points[-1].counter + len(source.spare):
                return f"{source} never had the counter {counter}",
            inside += [Write(op.sent, op.done, op.counter, op) for op in source.points if op.adds and op.counter <= counter[0]]
            outside += [Write(op.sent, op.done, op.counter, op) for op in source.points if op.counter > counter[1]]
        for other in source.life if epoch and epoch.life is source.life else ():
            for write in (w for cell, ws in other.writes.items() if cell[0] == "volume" for w in ws if w.op.ok and source.number <= other.number < epoch.number):
                if other is not source:
                    return "memory is older than the volume", write.op
                inside.append(write)
        newest = [max(inside, key=key) for key in (lambda w: w.sent, lambda w: w.counter or 0) if inside]
        if newest and newest[0].sent > window.until:
            return "it has a later write", newest[0].op
        whole = {write.op for write in inside if epoch}
        for write in outside:
            if write.done < window.since:
                return f"it lacks a write that {source} answered before {window.since}", write.op
            if write.op in whole or any(precedes(write, new) for new in newest):
                return "it is not from one moment: it lacks the first and has the second", write.op, newest
        if (rest or boot and not source.boot) and not source.wrong:  # One fault is reported once.
            return self.explain(source, rest, *((source.boot, source.counter) if source.boot and epoch else (boot, counter and (counter[0] - len(source.spare), counter[1]))))

    def explain(self, epoch, pages, boot, counter):
        """None if one of the epoch's origins gives these first contents, or else the promise that broke, and why."""
        disk, memory = ({cell: seed for cell, seed in pages.items() if cell[0] == space} for space in ("disk", "memory"))
        fresh = not any(memory.values()) and not (boot and (counter[0] > 0 or self.known_boot(epoch) or self.boots[boot] < epoch.opens))
        why = "deleted-stays", epoch, "nothing made this machine"
        for origin in self.origins(epoch):
            reasons = [self.fits(window, disk) for window in origin.disks] or [any(disk.values()) and "a new disk is not blank"]
            if all(reasons):
                why = origin.promise, epoch, "root disk", reasons
            elif fresh and origin.may_boot or not (boot or memory):
                return None
            elif not all(reasons := [self.fits(window, {**disk, **memory}, epoch, boot, counter) for window in origin.memories]):
                return None
            else:
                crash = origin.promise.startswith(("disk", "F9"))
                why = ("memory-resumed" if fresh else "memory-with-disks") if crash else origin.promise, epoch, "booted" if fresh else "memory", reasons
        return why

    def between(self, epoch):
        self.known_boot(epoch)
        if why := self.explain(epoch, epoch.start, epoch.boot, epoch.counter):
            epoch.wrong = True
            self.expect(why[0], False, *why[1:], epoch.before and (epoch.before.hosts, epoch.before.last, epoch.hosts, epoch.first, self.during(epoch.opens - 3, epoch.first)))
        elif epoch.start and (promise := self.origins(epoch)[-1].promise):
            self.checked.update({promise, "disk-moment", "memory-with-disks" if self.origins(epoch)[-1].may_boot else "memory-resumed"} if promise.startswith("disk") else [promise])

    def order(self, name):
        answers = [op for epoch in self.epochs[name] for op in epoch.answers]
        highest, pids = latest((op.done, op.epoch) for op in answers), group((op for op in answers if op.counter is not None), lambda op: op.json["pid"])
        slept = latest((op.done, op.sent) for op in answers if op.op in ("suspend", "restore", "reboot") or op.op == "status" and op.state == "asleep")
        for op in answers:
            rises = op.op in ("create", "fork", "restore", "reboot")
            self.expect("stream-fenced" if op.op == "echo" else "epoch-order", op.epoch - rises >= highest(op.sent), op, highest(op.sent))
            op.if_epoch and self.expect("if-epoch", highest(op.sent) <= op.if_epoch <= op.epoch - rises and (rises or op.epoch == op.if_epoch), op)
            if op.counter is not None and slept(op.sent) > 0:
                self.expect("suspend-sleeps", pids[op.json["pid"]][0].done > slept(op.sent), op, pids[op.json["pid"]][0])
        for op in self.by_name[name]:
            if op.error == "epoch_mismatch" and (epoch := self.epoch.get((name, op.if_epoch))):
                self.expect("if-epoch", not epoch.first < op.sent < op.done < epoch.last, op)

    def life_at(self, name, since, until):
        """The machine that surely had the name for all that time."""
        for life in (epoch.life for epoch in self.epochs.get(name, ()) if epoch is epoch.life[0] and epoch.first < since):
            ends = [op.sent for op in self.of(name, "delete") if op.until > life[0].opens and (op.unknown or op.epoch >= life[0].number)]
            if until < max(life[-1].last, min(ends, default=INF)):
                return life

    def absent(self, name, since, until, but=None):
        gone = max((op.sent for op in self.of(name, "delete") if op.status in (204, 404) and op.done < since), default=-INF)
        return not any(op.sent < until and op.until > gone for op in self.of(name, "create", "fork") if op is not but)

    def names(self, name):
        rivals = [other for other in self.epochs if other != name and self.epochs[name][0].volume and (self.epochs[other][0].volume or [0])[0] == self.epochs[name][0].volume[0]]
        for op in self.by_name[name]:
            if op.status == 404 and op.op not in ("fork", "revoke") and "checkpoint" not in op.json["error"]["message"]:
                self.expect("never-404", not self.life_at(name, op.sent, op.done), op)
            elif op.error == "name_taken":
                self.expect("refusal-no-effect", not self.absent(name, op.sent, op.done), "the name was free", op)
            elif op.error == "volume_attached":
                self.expect("unique-attachment", not all(self.absent(x, op.sent, op.done) for x in [name, *rivals]), "the volume was free", op)
            if op.first and op.status not in (-1, 0, 502, 503) and self.life_at(name, op.first.done + 1e-6, op.done) is self.epoch[name, op.first.epoch].life \
                    and not any(x.checkpoint == op.first.json.get("id") and x.sent < op.done for x in self.of(name, "drop")):
                self.expect("idempotency", op.json == op.first.json, op.first, op)
        for epoch in self.epochs[name]:
            births = [op for op in epoch.answers if op.op in ("create", "fork")]
            if births and epoch.before and not any(op.op == "delete" for op in epoch.before.answers):
                self.expect("unique-name", any(op.unknown and op.until > epoch.opens and op.sent < epoch.first for op in self.of(name, "delete")), births)
            for op in births:
                self.expect("unique-name", len(births) == 1, births)
                [self.expect("unique-attachment", not self.life_at(other, op.done, op.done) or not self.life_at(name, op.done + 1e-6, op.done + 1e-6), op) for other in rivals]
            for op in (op for op in epoch.answers if op.op == "delete"):
                self.expect("deleted-stays", epoch.last < op.done, op, max(epoch.answers, key=lambda x: x.sent))

    def settings(self, name):
        """Each create and PATCH has a number of its own in `public_ports`, so the settings are a register too."""
        changes = {op.settings["public_ports"][0]: op for op in reversed(self.of(name, "create", "patch")) if op.ok and not op.repeats or op.unknown}
        ends = {version: max(op.until for op in self.of(name, "create", "patch") if op.settings == change.settings) for version, change in changes.items()}
        newest = latest((op.done, op.sent) for op in self.of(name, "create", "patch", "fork") if op.ok and not op.repeats)
        forked = lambda op: any(x.sent < op.done and x.until >= newest(op.sent) for x in self.of(name, "fork"))
        for op in self.by_name[name]:
            if op.op == "status" and op.state in ("running", "asleep", "paused") and not forked(op):
                change = changes.get(version := op.json["public_ports"][0])
                self.expect("update", change and ends[version] >= newest(op.sent) and change.settings.items() <= op.json.items(), op, change)
            if op.quiet and op.ok and op.json["idle_timeout_ms"]:  # It has had no request for 4 s.
                self.expect("idle-sleep", op.state in ("asleep", "paused"), f"it is {op.state}", op)
            if op.bearer == "none" and op.ok and not forked(op):
                self.expect("private", any(x.settings["public"] and x.sent < op.done and ends[v] >= newest(op.sent) for v, x in changes.items()), op)

    def checkpoints(self, name):
        made, drops = [op for op in self.of(name, "checkpoint") if op.ok and not op.repeats], group(self.of(name, "drop"), lambda op: op.checkpoint)
        kept = lambda x, op: x.done < op.sent and not any(drop.sent < op.done and drop.until > 0 for drop in drops[x.json["id"]])
        for op in self.of(name, "checkpoints", "restore", "drop"):
            life = self.epoch[name, op.epoch].life if op.ok else self.life_at(name, op.sent, op.done)
            mine = {x.json["id"]: x for x in made if self.epoch[name, x.epoch].life is life}
            if op.ok:
                shown = {row["id"] for row in op.json["checkpoints"]} if op.op == "checkpoints" else {op.checkpoint}
                aside = {id for id in shown if superseded(id)}
                for id in aside:
                    self.expect("set-aside", self.was_taken(id, life, op), "no silent host had that guest", id, op)
                for old in life if op.op == "checkpoints" and len(aside) < 4 else ():
                    if op.sent > self.must_be_kept(old) and not drops[id := f"superseded-{old.number}"]:
                        self.expect("set-aside", id in shown, "a silent host's guest was not kept", old, op)
                strange = len(shown - set(mine) - aside) > sum(x.unknown and x.sent < op.done for x in self.of(name, "checkpoint"))
                self.expect("checkpoint-kept", not strange and not any(drop.ok and drop.done < op.sent for id in shown for drop in drops[id]), "it should be gone", op)
            for id, x in mine.items():
                if op.ok and op.op == "checkpoints" or op.status == 404 and op.checkpoint == id:
                    self.expect("checkpoint-kept", op.ok and id in shown or not kept(x, op), x, op)

    def volumes(self):
        for volume, epochs in group((e for epochs in self.epochs.values() for e in epochs if e.volume), lambda e: e.volume).items():
            visits, names = [op for epoch in epochs for op in epoch.visits], {epoch.name for epoch in epochs}
            writes = group(((cell, op) for op in visits for cell in cells(op) if cell[0] == "volume"), lambda pair: pair[0])
            newest = {cell: latest((op.done, op.sent) for _, op in pairs) for cell, pairs in writes.items()}
            for op in (op for op in visits if op.space == "volume"):
                for cell, seed in seen(op):
                    write = self.writes.get(seed)
                    here = not write or write.name in names and (write.unknown or write.ok and self.epoch[write.name, write.epoch].volume == volume)
                    self.expect("volume-durable", here and (cell not in newest or (write.until if write else -INF) >= newest[cell](op.sent)), cell, write, op)
        for volume, names in group(self.epochs, lambda name: (self.epochs[name][0].volume or [None])[0]).items():
            for op in self.of(volume, "attached", "unvolume") if volume else ():
                made = max((x.sent for x in self.of(volume, "volume") if x.ok and x.done < op.sent), default=INF)
                if op.status == 404 and made < INF:
                    self.expect("refusal-no-effect", any(x.sent < op.done and x.until > made for x in self.of(volume, "unvolume")), "the volume is gone", op)
                elif op.ok:
                    holder = op.json and op.json["machine"]
                    self.expect("unique-attachment", all(not self.absent(name, op.sent, op.done) if name == holder else not self.life_at(name, op.sent, op.done) for name in names), op)
            for op in (op for op in self.of(None, "volumes") if op.ok and volume):
                holder, started = dict(op.json).get(volume), max(f.start for f in self.during(-INF, op.done, {"start"}, op.via))
                for name in names:
                    call = max((x for x in self.of(name, "create", "delete") if x.ok and not x.repeats and x.done < op.sent), key=lambda x: x.done, default=None)
                    if call and (op.settled or call.via == op.via and call.sent > started and volume in dict(op.json)):
                        right = not self.absent(name, call.done + 1e-6, op.done) if name == holder else not self.life_at(name, call.done + 1e-6, op.done)
                        self.expect("converge" if op.settled else "own-writes", right, "the list of volumes", (volume, holder), call, op)

    def tokens(self):
        made, revoked = {op.json["id"]: op for op in self.ops if op.op == "token" and op.ok}, group((op for op in self.ops if op.op == "revoke"), lambda op: op.bearer)
        public = lambda op: any(x.settings["public"] and x.sent < op.done and x.until > 0 and not any(
            y.ok and not y.repeats and x.until < y.sent and y.done < op.sent for y in self.of(op.name, "create", "patch")) for x in self.of(op.name, "create", "patch")) or self.of(op.name, "fork")
        for op in (op for op in self.of(None, "tokens") if op.ok):
            strange = [row for row in op.json["tokens"] if row["id"] not in made]
            self.expect("refusal-no-effect", len(strange) <= sum(x.op == "token" and x.unknown for x in self.ops), "tokens that were refused exist", len(strange), strange[:2])
        for op in (op for op in self.ops if op.op != "revoke" and op.bearer in made):
            token, revokes = made[op.bearer], revoked[op.bearer]
            life = self.life_at(token.name, token.sent, token.done)
            if op.status in (401, 403) and op.name == token.name and life and life is self.life_at(op.name, op.sent, op.done):
                self.expect("token-scope", op.done > token.sent + token.seconds - 2 or any(x.sent < op.done and x.status != 0 for x in revokes), "a good token was refused", token, op)
                op.done > token.sent + token.seconds - 2 or self.expect("refusal-no-effect", any(x.sent < op.done and x.until > 0 for x in revokes), "a refused revocation", revokes[:1], op)
            elif op.ok and not (op.guest and public(op)):
                self.expect("token-scope", op.name == token.name, token, op)
                self.expect("token-expiry", op.sent < token.done + token.seconds + 2, token, op)
                life and self.expect("token-life", not any(e.life is not life and life[0].number < e.number <= op.epoch for e in self.epochs[op.name]), token, op)
                for x in (x for x in revokes if x.ok and x.done < op.sent):
                    known = x.via == op.via and not self.during(x.done, op.done, {"start"}, x.via) or x.done < op.sent - 35 and not self.during(op.sent - 35, op.done)
                    wiped = any(len(f.hosts) > 1 and f.start > x.done for f in self.during(x.done, op.sent, {"power"}))
                    self.expect("token-scope", not known and not wiped, "a revoked token was accepted", x, op)
            elif op.status in (401, 403):
                self.checked["token-scope"] += 1

    def lists(self):
        """What a host says in a list or a status must show the calls that it has answered."""
        calls = group((op for op in self.ops if op.ok and not op.repeats and op.op in ("create", "fork", "delete", "patch", "restore", "reboot")), lambda op: op.via)
        for op in (op for op in self.ops if op.ok and op.op in ("list", "status")):
            rows = {row[0]: row for row in (op.json if op.op == "list" else [(op.name, op.json["epoch"], op.json["public_ports"])])}
            started = max(f.start for f in self.during(-INF, op.done, {"start"}, op.via))
            for name, call in {x.name: x for x in calls[op.via] if started < x.sent and x.done < op.sent and op.name in (None, x.name)}.items():
                if call.op == "delete" or name not in rows:
                    self.expect("own-writes", rows[name][1] > call.epoch if name in rows else call.op == "delete" or not self.life_at(name, call.done + 1e-6, op.done), call, rows.get(name), op)
                else:
                    olds = [x for x in self.of(name, "create", "patch") if x.settings["public_ports"] == rows[name][2]] if call.op == "patch" else []
                    self.expect("own-writes", rows[name][1] >= call.epoch and (not olds or max(x.until for x in olds) >= call.sent or self.of(name, "fork")), call, rows[name], op)
            op.op == "list" and self.expect("lists", [row[0] for row in op.json] == sorted(rows), op)
            for name in self.epochs if op.healthy else ():  # It has just passed /healthz, so it has caught up.
                self.expect("I26", not self.absent(name, started - 5, op.done) if name in rows else not self.life_at(name, started - 5, op.done),
                            name, op, self.during(started - 5, op.done))
            for name in self.epochs if op.settled else ():
                self.expect("converge", not self.absent(name, op.sent, op.done) if name in rows else not self.life_at(name, op.sent, op.done), name, op)
                if name in rows and (status := next((x for x in reversed(self.of(name, "status")) if x.ok and x.done < op.sent), None)) and not any(
                        x.until > status.sent and x.sent < op.done and not x.repeats for x in self.of(name, "create", "fork", "patch")):
                    self.expect("converge", rows[name][1] >= status.epoch and rows[name][2] == status.json["public_ports"], rows[name], status)
        for op in (op for op in self.of(None, "hosts") if op.ok):
            listed = next(x for x in reversed(self.of(None, "list")) if x.done < op.sent)
            self.expect("lists", sum(row["machines"] for row in op.json["hosts"] if row["status"] != "dead") == len(listed.json), len(listed.json), op.json)
            self.expect("slot-limit", all(row["machines"] <= row["slots"] for row in op.json["hosts"] if row["status"] == "alive"), op.json)

    def answers(self):
        for op in (op for op in self.ops if op.status and not op.abort):
            op.guest or self.expect("openapi", op.status != 400, "a call was not understood, so its answer went unjudged", op)
            if op.error or op.status >= 300:
                body = (op.json or {}).get("error")
                self.expect("answer-shape", op.error in CODES.get(op.status, "").split() and body["code"] == op.error and
                            body["retryable"] == (op.status in (502, 503)) == (op.retry in ("0", "1", "2")), op)
            elif op.guest and op.ok:
                self.expect("answer-shape", op.host and op.epoch > 0 and op.wake in ("none", "hot", "warm", "cold", "boot"), op)
            sent = op.sent_itself or op.sent
            stopped = sum(min(f.end, op.done) - max(f.start, sent) for f in self.during(sent, op.done, {"stop", "starve"}, op.via) if not f.niceness)
            late, stalls = op.done - sent - stopped - (op.slow or 0) > 10 + SLACK, self.during(sent - 10, op.done, STALLS)
            if op.op == "echo":
                self.expect("stream-intact", op.intact or not op.ok, op)
                op.ok or self.expect("stream-ends", not late or any(f.fault in ("guest_stop", "outage", "flaky", "cut_bucket", "slow_link", "narrow_link") for f in stalls), op, stalls)
                ends = any(x.sent < op.done and x.until > op.opened for x in self.of(op.name, "suspend", "restore", "reboot", "delete"))
                self.expect("idle-sleep", op.ok or ends or self.during(op.opened - 30, op.done), "a WebSocket was ended for no reason", op)
            elif not (op.guest and op.status != 503 and late and stalls):  # That may be the guest's own time.
                self.expect("I9" if op.op in MOVES_DATA else "answer-in-time", not late or op.op in MOVES_DATA and any(f.fault in SLOW_SAVES for f in stalls), op, stalls)
            if op.guest and op.bearer is None:
                self.served(op)

    def served(self, op):
        """With no fault in the last 10 s, or only one that must go unnoticed, a request is served."""
        faults = [f for f in self.during(op.sent - 10, op.done) if f.fault not in HARMLESS]
        if "--ride-out-s" in (flags := self.notes["run"][0].host_flags.split()):  # A longer one may add to a failover.
            faults += self.during(op.sent - 4 - int(flags[flags.index("--ride-out-s") + 1]), op.sent - 10, {"power", "stop", "cut_bucket"})
        elif (run := self.notes["run"][0]).has_zones:  # So may the default across zones, once every host is lost.
            faults += [f for f in self.during(op.sent - 4 - ZONED_RIDE_OUT_S, op.sent - 10, {"power"}) if len(f.hosts) == run.hosts]
        # A steady machine never sleeps and has no volume, so it needs no bucket.
        ridden_out_s = ZONED_OUTAGE_S if self.notes["run"][0].has_zones and "--ride-out-s" not in flags and op.name.startswith("steady") else 5
        before = [f for f in self.during(op.sent - 22, op.done) if f.fault not in HARMLESS]
        if not faults:
            promise = "failover" if [f.fault for f in before] in (["kill"], ["power"]) else "all-answer"
        elif all(f.fault in ("term", "drain") for f in faults) and not any(op.via in f.hosts and f.fault == "term" for f in faults):
            promise = "drain"
        elif [f.fault for f in before] == ["kill"] and op.sent > faults[0].end and op.via not in faults[0].hosts:
            promise = "quick-failover"
        elif len(faults) == 1 and faults[0].fault == "outage" and faults[0].end - faults[0].start < ridden_out_s - 0.4 and not self.during(op.sent - 20, op.done, {"start"}):
            promise = "ride-out"
        else:
            return
        self.expect(promise, not self.failed(op) or self.during(op.sent, op.done, {"start"}, op.via), op, faults)

    def failed(self, op):
        """Whether a request was refused or broken off, though no call was ending its guest."""
        return op.status in (-1, 502, 503) and not any(
            x.sent < op.done and x.until > op.sent for x in self.of(op.name, "restore", "reboot", "delete", "create", "fork"))

    def visits(self, since, until):
        return [op for op in self.ops if op.guest and op.bearer is None and not op.abort and since < op.sent and op.done < until]

    def zones(self):
        """From 10 s after a zone is lost, the other zones serve every machine, and hold no request from the first 5 s."""
        for lost in self.notes["zone-lost"]:
            for op in self.visits(lost.start, lost.end):
                if op.via not in lost.hosts and op.done > lost.start + 10 + SLACK:
                    self.expect("zone-loss", not self.failed(op) and op.sent > lost.start + 5, op, lost)

    def lingering(self):
        flags = self.notes["run"][0].host_flags.split()
        for fault in self.during(-INF, INF, {"term"}) if "--linger-s" in flags else ():
            for op in self.visits(fault.start, fault.start + int(flags[flags.index("--linger-s") + 1])):
                op.via in fault.hosts and self.expect("linger", op.status != 0 and not self.failed(op), op, fault)

    def fleet(self):
        judge_restarts(self)
        for fault in self.faults:
            fault.fault == "start" and self.expect("host-survives", True)
        for save in self.notes["ballast"]:  # It was given four times as long as its data needs.
            self.expect("I9", save.status == 200, "a save over a narrow link did not end", save)
        for promise, note, field, good in (("host-survives", "exit", "at", None), ("guests-die", "guests", "gone", True),
                                           ("converge", "replicas", "agreed", True), ("fsck", "fsck", "status", 0), ("collected", "garbage", "none", True),
                                           ("F4", "signalled", "right", True), ("S12", "rekeyed", "right", True)):
            [self.expect(promise, getattr(line, field) == good, line) for line in self.notes[note]]

    def report(self, examples=3):
        """Prints the verdict, and returns 0 if all held, 1 if a promise broke, or 2 if the run shows nothing."""
        for promise, cases in self.broken.items():
            for evidence in cases[:examples]:
                print(f"BROKEN {promise}:", *evidence, sep="\n    ")
        print(f"{'promise':20} {'checked':>9} {'broken':>7}", *(f"{p:20} {self.checked[p]:9} {len(self.broken.get(p, ())):7}" for p in sorted(self.checked)), sep="\n")
        whole = self.notes["end"] and not any(self.notes["end"][0].clients) and not self.notes["bug"] and self.checked["volume-durable"]
        print(f"{len(self.ops)} requests, {sum(f.fault != 'start' for f in self.faults)} faults, {len(self.epoch)} epochs;", self.notes["end"], self.notes["bug"][:1],
              "broken:", {promise: len(cases) for promise, cases in self.broken.items()})
        return 1 if self.broken else 0 if whole else 2


def judge_restarts(verdict):
    """What any history says of hosts that were told to leave or to restart."""
    for fault in verdict.during(-INF, INF, {"term"}):
        fault.in_place or verdict.expect("drain", fault.status == 0, "a host that got SIGTERM did not leave in good order", fault)
    for note in verdict.notes["upgraded"]:
        verdict.expect("restart-in-place", note.runs == {"good": "new", "junk": "old", "dying": None}[note.binary] and not note.strays, note)
    for note in verdict.notes["sleeper"]:
        verdict.expect("memory-resumed", note.after == note.before, "a machine that slept through a restart has other memory", note)
        if not note.spoilt and note.away_s < 10 - 2:  # Its host has 10 s to come back and claim it.
            verdict.expect("cache-kept", (note.woke_on, note.wake) == (f"h{note.host}", "warm"), note)


def load(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


sys.setrecursionlimit(20000)
if __name__ == "__main__":
    sys.exit(Judge(load(sys.argv[1])).report(int(sys.argv[2]) if sys.argv[2:] else 3))
