"""Joins the roles' files, and gives each phase's figures."""

import collections
import gzip
import json
import math

from .load import CACHED, SERVED, UNSERVED, percentile
from .schedule import Phase

# A machine that its host last answered for longer than this before a kill had been saved by then.
UNSAVED_S = 30
WAKES = (*CACHED, "cold", "boot")


class Run:
    """Every schedule whose files are in or under a directory, as far as the roles have saved it."""

    def __init__(self, directory):
        schedules = collections.defaultdict(list)
        for path in sorted(directory.rglob("[0-9]*.json.gz")):
            file = json.loads(gzip.decompress(path.read_bytes()))
            schedules[file["phases"][0]["at"]].append(file)
        if not schedules:
            raise SystemExit(f"there are no results in {directory}")
        self.phases, self.troubles, self.generators, self.kills = [], [], {}, []
        for start, files in sorted(schedules.items()):
            # A generator's verdicts are running totals, so its latest file has them all.
            self.generators |= {it["generator"]: it for it in files if it["role"] == "load"}
            if missing := set(files[0]["everyone"]) - {it["me"] for it in files}:
                self.troubles.append(f"no results of {start} from {', '.join(sorted(missing))}")
            # A computer that has failed must not hide what the others saw.
            saved_at = sorted(it["saved_at"] for it in files)[len(files) // 2]
            phases = [Phase(**it) for it in files[0]["phases"]]
            for file in files:
                self.troubles += [f"{file['me']} at {at}: {it}" for at, it in file["troubles"]]
                if file["saved_at"] < min(saved_at - 30, phases[-1].until):
                    self.troubles.append(f"{file['me']} saved nothing after {file['saved_at']}")
            self.kills += [it for it in phases if it.kills() and it.at <= saved_at + 30]
            for number, phase in enumerate(phases):
                if phase.until <= saved_at:
                    self.phases.append(Figures(self, phase, number, files))

    def total(self, name):
        return sum(generator.get(name, 0) for generator in self.generators.values())

    def wronged(self):
        """Each machine with wrong answers: how many broke each promise, and the first of them."""
        for generator in self.generators.values():
            for machine, counts in generator.get("wronged", {}).items():
                yield machine, counts, generator["first_verdicts"].get(machine)

    def losses(self):
        """Machines that went back: when their host last answered for them, that host, how many,
        one's name, and the phase that killed the host, if one did."""
        for generator in self.generators.values():
            for name, seconds in generator.get("went_back", {}).items():
                host = int(name.removeprefix("host-"))
                kills = [it for it in self.kills if host in it.victims]
                for second, (count, machine) in seconds.items():
                    excuses = (it for it in kills if -1 <= it.at - int(second) <= UNSAVED_S)
                    yield int(second), name, count, machine, next(excuses, None)


class Figures:
    """One phase, as all the computers saw it."""

    def __init__(self, run, phase, number, files):
        self.run, self.phase, self.number, self.files = run, phase, number, files
        self.hosts, self.requests_per_s = files[0]["hosts"], files[0]["requests_per_s"]
        self.machines = files[0].get("machines", 0)
        self.are_probes = files[0].get("guest", "probe") == "probe"
        earlier = [it for it in run.phases if it.phase.kind == "steady"]
        self.steady = earlier[-1] if earlier else None
        self.seconds = collections.defaultdict(collections.Counter)
        for file in self.of("load"):
            for second in range(phase.at, phase.until):
                for name, figure in file["seconds"].get(str(second), {}).items():
                    so_far = self.seconds[second][name]
                    is_most = name.startswith("slowest")
                    self.seconds[second][name] = max(so_far, figure) if is_most else so_far + figure

    def of(self, role):
        return [file for file in self.files if file["role"] == role]

    def series(self, window, prefix=""):
        names = {name for it in self.of("load") for name in it["waits"][self.number][window]}
        return sorted(name for name in names if name.startswith(prefix))

    def waits(self, window, *names):
        """A request that was never served counts as the slowest."""
        total = collections.Counter()
        for file in self.of("load"):
            for name in names:
                for micros, count in file["waits"][self.number][window].get(name, {}).items():
                    total[math.inf if name in UNSERVED else int(micros)] += count
        return total

    def count(self, window, *names):
        return sum(self.waits(window, *names).values())

    def ms(self, share, window, *names):
        return percentile(self.waits(window, *names), share)

    def steady_p99(self, *names):
        """Of the last steady phase, or else of the seconds before this one."""
        figures, window = (self.steady, "all") if self.steady else (self, "before")
        return figures.ms(0.99, window, *names)

    def samples(self, role, start=None, end=None):
        """Each holds what happened since the one before it."""
        start, end = start or self.phase.at, end or self.phase.until
        return [it for file in self.of(role) for it in file["samples"] if start < it["at"] <= end]

    def counters(self, role, start=None, end=None):
        total = collections.Counter()
        for sample in self.samples(role, start, end):
            total.update(sample.get("counters", {}))
        return total

    def rise(self, name, start=None, end=None):
        """Of one of the hosts' counters, with all its labels."""
        counters = self.counters("hosts", start, end).items()
        return round(sum(it for key, it in counters if key.partition("{")[0] == name))

    def withheld(self, file):
        """The percentage of a computer's time that its hypervisor took."""
        each = [it.get("withheld", 0) for it in file["samples"] if self.phase.at < it["at"] <= self.phase.until]
        return sum(each) / max(len(each), 1)

    def noted(self, role, name):
        """What the roles noted under this name about this phase."""
        return [it for file in self.of(role) for at, it in file[name] if at == self.phase.at]

    def states(self, host: int) -> list[tuple[int, list[int]]]:
        """Whether a host was ready, and how many machines it had, at each sample that it answered."""
        samples = (sample for file in self.of("hosts") if host in file.get("mine", ()) for sample in file["samples"])
        return [(it["at"], it["states"][str(host)]) for it in samples if str(host) in it["states"]]

    def most(self, role, name):
        return max((sample[name] for sample in self.samples(role)), default=0)

    def gossip_kb_s(self, span_s):
        """What a host sent on average, in the worst span of this length."""
        at, until, sent = self.phase.at, self.phase.until, collections.Counter()
        span_s = min(span_s, until - at)
        for sample in self.samples("hosts"):
            sent[sample["at"]] += sum(sample["gossip"].values())
        starts = range(at, until - span_s + 1)
        most = max(sum(sent[it + 1 + n] for n in range(span_s)) for it in starts)
        return most / span_s / self.hosts / 1e3

    def busiest_gossip_kb_s(self):
        sent = collections.Counter()
        for sample in self.samples("hosts"):
            sent.update(sample["gossip"])
        return max(sent.values(), default=0) / (self.phase.until - self.phase.at) / 1e3

    def wrong(self):
        def by(at, file):
            return max((wrong for when, wrong in file["verdicts"] if when <= at), default=0)

        return sum(by(self.phase.until, it) - by(self.phase.at, it) for it in self.of("load"))

    def lost_on_the_living(self):
        """A machine's last answer may have come just before the fault that cost it its memory."""
        at, until = self.phase.at - 5, self.phase.until - 5
        return [it for it in self.run.losses() if not it[-1] and at <= it[0] < until]

    def lost_on_the_killed(self):
        return sum(count for _, _, count, _, kill in self.run.losses() if kill is self.phase)

    def unrest(self):
        """Why the fleet was not calm when the phase began, if it was not."""
        start, at = self.phase.windows()["before"]
        files = [it["samples"] for it in self.of("hosts")]
        last = [it for file in files for it in [it for it in file if it["at"] < at][-1:]]
        served = self.count("before", *SERVED) / (at - start) / self.requests_per_s
        refused = self.count("before", *self.series("before", "refused:"))
        warm, steady = self.ms(0.99, "before", *CACHED), self.steady_p99(*CACHED)
        ready, members = sum(it["ready"] for it in last), [it["members"] for it in last]
        reasons = {
            f"{served:.0%} of the load served": served < 0.9,
            f"{refused} refusals": refused > 0,
            f"warm p99 {warm} ms against {steady}": warm and steady and warm > 2 * steady,
            f"{ready} hosts ready": ready < self.hosts,
            f"a host saw {min(members, default=0)} members": min(members, default=0) < self.hosts,
        }
        return [reason for reason, is_so in reasons.items() if is_so]

    def first_answer_s(self):
        """After a kill of every host, rounded up to a whole second."""
        seconds = [it for it in range(self.phase.end, self.phase.until) if self.seconds[it]["answered"]]
        return seconds[0] + 1 - self.phase.at if seconds else None

    def served_from_s(self, at_first_attempt):
        """From when 99% of the requests that were due in any five seconds were served."""
        at, until, since = self.phase.at, self.phase.until, 0
        for start in range(at, until - 4):
            span = sum((self.seconds[start + n] for n in range(5)), collections.Counter())
            served = sum(span[name] for name in SERVED)
            good = served - (span["retried"] if at_first_attempt else 0)
            # Requests that are still being retried are not in the figures yet.
            due = max(served + span["never"] + span["unplaced"], 4 * self.requests_per_s)
            if good < 0.99 * due:
                since = start + 1 - at
        return since if since < until - at - 4 else None

    def refusing(self):
        """From the first second to the last in which 1% as many were refused as were due."""
        seconds = [it for it, n in self.seconds.items() if n["refused"] > self.requests_per_s / 100]
        return (min(seconds), max(seconds) + 1) if seconds else None
