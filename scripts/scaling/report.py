"""Joins a run's files, and works out the figures of each phase."""

import collections
import json
import math
import statistics

WAKES = ("warm", "cold", "boot")
SERVED = (*WAKES, "none", "volume", "moved")
BUCKET_CALLS = ("gets", "puts", "lists", "deletes")
# Amazon S3 Standard in us-east-1, in dollars. Deletes, and traffic within the region, are free.
PRICE = {"puts": 5e-6, "lists": 5e-6, "gets": 4e-7}
# A host that sends this much more gossip than most is being copied from.
COPY_BYTES = 500_000
PROMISE_S = 10
# An event is written down just before it is carried out, and not all hosts die in one instant.
KILLING_S = 1
MONTH_S = 730 * 3600


def lines(path):
    """A file that is still being written may end in half a line."""
    with open(path) as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


def spread(times_us):
    """Percentiles, in milliseconds, of a count of times."""
    count = sum(times_us.values())
    figures, seen = {"count": count}, 0
    for micros in sorted(times_us):
        seen += times_us[micros]
        for label, share in (("p50", 0.5), ("p99", 0.99), ("max", 1)):
            if seen >= share * count:
                figures.setdefault(label, round(micros / 1e3, 2) if micros < math.inf else "never")
    return figures


class Run:
    def __init__(self, directory):
        self.watch = lines(directory / "watch.jsonl")
        self.events = sorted(lines(directory / "events.jsonl"), key=lambda event: event["at"])
        self.loads = [lines(path) for path in sorted(directory.glob("load-*.jsonl"))]
        self.traces = [
            trace | {"trouble": trouble}
            for load in self.loads
            for line in load[1:]
            for trouble, traces in line["traces"].items()
            for trace in traces
        ]
        self.names = {address: f"host-{n}" for it in self.watch for n, address in enumerate(it.get("addresses", ()))}
        self.seconds = collections.defaultdict(lambda: collections.defaultdict(collections.Counter))
        for line in (line for load in self.loads for line in load[1:]):
            for second, series in line["seconds"].items():
                for name, times in series.items():
                    counts = self.seconds[int(second)][name]
                    for micros, count in times.items():
                        counts[math.inf if name == "never" else int(micros)] += count

    def readings(self, key, start, end):
        return [reading for reading in self.watch if key in reading and start <= reading["at"] < end]

    def verdicts(self, at):
        """The generators' running totals as they stood at a moment."""
        total = {"right": 0, "undecided": 0, "wrong": 0, "examples": [], "went_back": collections.Counter()}
        for load in self.loads:
            for line in [line for line in load[1:] if line["at"] <= at][-1:]:
                for name in total:
                    total[name] += collections.Counter(line[name]) if name == "went_back" else line[name]
        return total

    def load(self, start, end):
        """What became of the requests that were due in the whole seconds from `start` to `end`."""
        series = collections.defaultdict(collections.Counter)
        seconds = range(int(start), int(end))
        for second in seconds:
            for name, times in self.seconds.get(second, {}).items():
                series[name].update(times)

        def per_s(names):
            return round(sum(sum(series.get(name, {}).values()) for name in names) / max(len(seconds), 1), 1)

        waits = {name: spread(times) for name, times in sorted(series.items())}
        if not waits:
            return {}
        waits["wakes"] = spread(sum((series[name] for name in WAKES), collections.Counter()))
        return {"served_per_s": per_s(SERVED), "wakes_per_s": per_s(WAKES), "waits": waits}

    def first_answer(self, start):
        """By when, at the latest, a machine had answered from a new host or after a boot."""
        bounds = [
            second + 1 - start + min(times) / 1e6
            for second, series in self.seconds.items()
            for name, times in series.items()
            if second >= start and name in ("moved", "boot")
        ]
        return round(min(bounds), 1) if bounds else None

    def hosts(self, start, end):
        readings = self.readings("resident", start, end)
        if len(readings) < 2:
            return {}
        # A reading holds the rise since the one before, so the first belongs to another phase.
        seconds, readings = readings[-1]["at"] - readings[0]["at"], readings[1:]
        counters, gossip, cpu_s = (collections.Counter() for _ in range(3))
        for reading in readings:
            counters.update(reading["counters"])
            gossip.update(reading["gossip"])
            cpu_s.update(reading["cpu_s"])
        host_s = seconds * statistics.mean(len(reading["resident"]) for reading in readings)
        resident = [size for reading in readings for size in reading["resident"].values()]
        return {
            "gossip_kb_s": round(sum(gossip.values()) / host_s / 1e3, 2),
            "busiest_gossip_kb_s": round(max(gossip.values()) / seconds / 1e3, 2),
            "sealed_datagrams_kb_s": round(counters["roost_peer_datagram_sent_bytes_total"] / host_s / 1e3, 2),
            "rows_per_host_s": round(counters["roost_gossip_rows_written_total"] / host_s, 4),
            "host_cores": round(sum(cpu_s.values()) / host_s, 4),
            "median_resident_mb": round(statistics.median(resident) / 1e6, 1),
            "most_resident_mb": round(max(resident) / 1e6, 1),
        }

    def leases(self, start, end):
        """Counted by the first reading after it happened, so some fall in the next phase."""
        readings = self.readings("counters", start, end)
        return {
            name: round(sum(reading["counters"].get(f"roost_{name}_total", 0) for reading in readings))
            for name in ("leases_lost", "leases_ended", "leases_revoked", "lease_lapses")
        }

    def bucket(self, start, end):
        readings = self.readings("bucket", start + 1, end + 1)
        if len(readings) < 2:
            return {}
        total = sum((collections.Counter(reading["bucket"]) for reading in readings[1:]), collections.Counter())
        seconds = readings[-1]["at"] - readings[0]["at"]
        rates = {name: total[name] / seconds for name in (*BUCKET_CALLS, "bytes_in", "bytes_out", "slow_downs")}
        rates["calls"] = sum(rates[name] for name in BUCKET_CALLS)
        return {
            "bucket_per_s": {name: round(rate, 1) for name, rate in rates.items()},
            "stored_gb": round(readings[-1]["bucket"].get("stored_bytes", 0) / 1e9, 2),
            "s3_calls_dollars_a_month": round(sum(rates[name] * price for name, price in PRICE.items()) * MONTH_S),
        }

    def replicas(self, start, end):
        """The first moments, in seconds into the phase, at which things were well again."""
        readings = self.readings("digests", start, end)
        if not readings:
            return {}
        most = max(reading["most_listed"] for reading in self.readings("digests", 0, start) or readings[:1])

        def first(is_well):
            return next((round(it["at"] - start, 1) for it in readings if is_well(it)), None)

        size = max(reading["healthy"] for reading in self.readings("digests", 0, math.inf))
        return {
            "healthy_at_end": readings[-1]["healthy"],
            "listed_at_end": readings[-1]["fewest_listed"],
            "agreed_after_s": first(lambda it: it["digests"] == 1),
            "all_listed_after_s": first(lambda it: it["fewest_listed"] >= most),
            "all_healthy_after_s": first(lambda it: it["healthy"] == size),
        }

    def lags(self, start, end):
        """How long a new machine, and a change of owner, took to reach 99% of hosts."""
        figures = {}
        for kind in ("lag_s", "move_lag_s", "move_and_lag_s"):
            lags = sorted(math.inf if it[kind] is None else it[kind] for it in self.readings(kind, start, end))
            if lags := [lag if lag < math.inf else "never" for lag in lags]:
                figures[kind] = {"count": len(lags), "p50": lags[len(lags) // 2], "max": lags[-1]}
        return figures

    def sources(self, start, end):
        """Requests that entered at a host in a reading in which a newcomer copied from it, and at
        the same hosts in the phase's other readings."""
        readings = self.readings("requests", start, end)

        def is_source(reading, host):
            return reading["gossip"][host] > statistics.median(reading["gossip"].values()) + COPY_BYTES

        copies = [(index, host) for index, it in enumerate(readings) for host in it["gossip"] if is_source(it, host)]
        others = {(index, host) for index in range(len(readings)) for _, host in copies} - set(copies)

        def waits(samples):
            count, *quick = (
                sum(readings[index][key].get(host, 0) for index, host in samples)
                for key in ("requests", "within_10_ms", "within_50_ms")
            )
            slow = [round(100 - 100 * within / count, 2) if count else None for within in quick]
            return {"readings": len(samples), "requests": count, "percent_over_10_and_50_ms": slow}

        return {"sources": {"copying": waits(copies), "otherwise": waits(others)}} if copies else {}

    def was_killed(self, attempt):
        """Whether the host that an attempt entered at was killed while it had it."""
        sent, host = attempt["sent"], self.names.get(attempt["entry"])
        return any(
            event["event"].startswith(("kill", "crash"))
            and host in event["hosts"]
            and sent - KILLING_S < event["at"] < sent + min(attempt["took_ms"] / 1e3, PROMISE_S)
            for event in self.events
        )

    def overdue(self, start, end):
        """The attempts that had neither an answer nor a refusal in time, by where they entered."""
        counts = collections.Counter(
            f"{attempt['overdue']}, at a host that {'was being killed' if self.was_killed(attempt) else 'lived'}"
            for trace in self.traces
            for attempt in trace["attempts"]
            if attempt["overdue"] and int(start) <= trace["due"] < int(end)
        )
        return {"overdue": dict(sorted(counts.items()))} if counts else {}

    def tell(self, event):
        """The traces of a phase's troubled requests, in seconds from its beginning."""
        start = next(it["at"] for it in self.events if it["event"] == event)
        end = min((it["at"] for it in self.events if it["at"] > start), default=math.inf)
        for trace in sorted(self.traces, key=lambda trace: trace["due"]):
            if int(start) <= trace["due"] < int(end):
                yield f"{trace['due'] - start:7.2f} {trace['trouble']}: {trace['machine']}, last on {trace['owner']}"
                for attempt in trace["attempts"]:
                    entry = self.names.get(attempt["entry"], attempt["entry"]) + " (killed)" * self.was_killed(attempt)
                    times = f"{attempt['took_ms']} ms, {attempt['connecting_ms']} connecting"
                    yield f"    {attempt['sent'] - start:7.2f} at {entry}, {times}: {attempt['label']}: {attempt['words']}"

    def phase(self, event, end):
        start = event["at"]
        went_back = self.verdicts(end)["went_back"] - self.verdicts(start)["went_back"]
        figures = {**event, "seconds": round(end - start, 1), "went_back": sum(went_back.values())}
        if harmed := event.get("hosts"):
            last = self.readings("machines", start - 12, start - 1)[-1:]
            owned = [reading["machines"].get(host.rsplit("-", 1)[1], 0) for reading in last for host in harmed]
            figures |= {"hosts": len(harmed), "their_machines": sum(owned)}
            figures["first_answer_within_s"] = self.first_answer(start)
            figures["bucket_calls_per_s_30_s_before_and_after"] = [
                self.bucket(at, at + 30).get("bucket_per_s", {}).get("calls") for at in (start - 30, start)
            ]
        for part in (self.load, self.hosts, self.leases, self.bucket, self.replicas, self.lags, self.sources, self.overdue):
            figures |= part(start, end)
        return figures

    def went_back_unharmed(self):
        """Machines that went back before anything had been done to their host."""
        harmed_at = {host: event["at"] for event in reversed(self.events) for host in event.get("hosts", ())}
        return sum(
            self.verdicts(harmed_at.get(host, math.inf))["went_back"][host]
            for host in self.verdicts(math.inf)["went_back"]
        )

    def summary(self):
        ends = [event["at"] for event in self.events[1:]]
        summary = {"phases": [self.phase(event, end) for event, end in zip(self.events, ends)]}
        if firsts := [load[0] for load in self.loads if load]:
            summary["machines"] = sum(first["created"] for first in firsts)
            span_s = max(first["to"] for first in firsts) - min(first["from"] for first in firsts)
            summary["created_per_s"] = round(summary["machines"] / span_s)
        for idle in self.readings("idle_cores", 0, math.inf):
            summary["idle"] = {
                "mean_percent_of_a_core": round(100 * statistics.mean(idle["idle_cores"]), 2),
                "most_percent_of_a_core": round(100 * max(idle["idle_cores"]), 2),
                "most_resident_mb": round(max(idle["idle_resident"]) / 1e6, 1),
            }
        verdicts = self.verdicts(math.inf)
        del verdicts["went_back"]
        verdicts["went_back_from_unharmed_hosts"] = self.went_back_unharmed()
        verdicts["generators_that_read_back"] = sum(load[-1].get("read_back", False) for load in self.loads if load)
        return summary | {"answers": verdicts}


def as_json(summary):
    """With a line for each phase."""
    phases = ",\n  ".join(map(json.dumps, summary["phases"]))
    rest = json.dumps({name: value for name, value in summary.items() if name != "phases"})
    return f'{rest[:-1]}, "phases": [\n  {phases}\n]}}'


def describe(summary):
    """The summary as text."""
    out = [f"{name}: {value}" for name, value in summary.items() if name != "phases"]
    for phase in summary["phases"]:
        out.append(f"\n== {phase['event']}")
        skipped = ("at", "event", "waits")
        out.append("   " + ", ".join(f"{name} {value}" for name, value in phase.items() if name not in skipped))
        for name, wait in phase.get("waits", {}).items():
            if wait["count"]:
                out.append(f"   {name:26}{wait['count']:>9}  p50 {wait['p50']:>8}  p99 {wait['p99']:>8}  max {wait['max']:>8} ms")
    return "\n".join(out)
