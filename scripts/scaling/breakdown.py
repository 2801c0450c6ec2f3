"""Where the time went: how long things took, what the computers did meanwhile, and why the last were last."""

import collections
import math
from collections.abc import Iterable, Iterator
from typing import Any

from .load import SERVED, SLOW_WAKE_MS
from .results import WAKES, Figures
from .role import SAMPLE_EVERY_S
from .targets import Row, time

USES = {"user": "computing", "kernel": "kernel", "packets": "packets", "disk": "disk", "withheld": "withheld"}
NEVER = ("never", "theirs never")


def of_phase(it: Figures) -> Iterator[Row]:
    yield from set_up(it) if it.number == 0 else ()
    yield from waits(it)
    yield from PROGRESS[it.phase.kind](it) if it.phase.kind in PROGRESS else ()
    yield from computers(it)
    yield from hosts_waited(it)
    yield from slowest_wakes(it)
    yield from memory(it)


def quantiles(seconds: Iterable[float]) -> str:
    each = sorted(seconds)
    if not each:
        return "none"
    half, most, last = (time(1e3 * each[math.ceil(share * len(each)) - 1]) for share in (0.5, 0.9, 1))
    return f"{len(each):,}: half {half}, 90% {most}, last {last}"


def mean(samples: list[dict[str, Any]], name: str) -> float:
    return float(sum(sample.get(name, 0) for sample in samples) / max(len(samples), 1))


def condition(it: Figures, computer: str) -> str:
    """What could have made this computer slower than the others in this phase."""
    file = next((file for file in it.files if file["me"] == computer), None)
    if not file:
        return f"{computer}, which left no results"
    samples = [sample for sample in file["samples"] if it.phase.at < sample["at"] <= it.phase.until]
    harmed = "harmed, " if set(file.get("mine", ())) & set(it.phase.victims) else ""
    return f"{computer} ({harmed}{mean(samples, 'busy'):.0f}% busy, {mean(samples, 'withheld'):.0f}% withheld)"


def finishing(it: Figures, what: str, seconds: dict[int, float]) -> Row:
    """A row for the time that each of some hosts took."""
    if not seconds:
        return Row(what, "none")
    last = max(seconds, key=lambda host: seconds[host])
    computer = next(file["me"] for file in it.of("hosts") if last in file.get("mine", ()))
    machines = [machines for at, (_, machines) in it.states(last) if at <= it.phase.at][-1:]
    held = f", which had {machines[0]:,} machines" if machines else ""
    return Row(what, f"{quantiles(seconds.values())}: host-{last}{held}, on {condition(it, computer)}")


def set_up(it: Figures) -> Iterator[Row]:
    spans = [file["set_up"] for file in it.of("load") if "set_up" in file]
    if spans:
        began = min(span["began"] for span in spans)
        yield Row("set-up: generators had made their machines", quantiles(span["to"] - began for span in spans))
        yield Row("set-up: from their start to this phase", time(1e3 * (it.phase.at - began)))
    earlier = sum((collections.Counter(file.get("earlier", {})) for file in it.of("hosts")), collections.Counter[str]())
    words = ", ".join(f"{name} {count:,.0f}" for name, count in sorted(earlier.items()))
    yield Row("set-up: leases and guests", words.replace("roost_", "").replace("_total", "") or "nothing happened")


def waits(it: Figures) -> Iterator[Row]:
    kinds = {
        "all requests": (*SERVED, *NEVER),
        "wakes on the same host": WAKES,
        "of a warm one, inside the fleet": ("warm:total",),
        "of that, the wake itself": ("warm:wake",),
        "of that, the guest's answer": ("warm:guest",),
        "the harmed hosts' machines, on a new host": ("theirs", "theirs never"),
        "other machines, on a new host": ("moved",),
    }
    for what, series in kinds.items():
        if count := it.count("all", *series):
            p50, p90, p99, last = (time(it.ms(share, "all", *series)) for share in (0.5, 0.9, 0.99, 1))
            yield Row(what, f"{count:,}: p50 {p50}, p90 {p90}, p99 {p99}, last {last}")


def relief(it: Figures) -> Iterator[Row]:
    left: list[float] = []
    for host in it.phase.victims:
        counts = [(at, machines) for at, (_, machines) in it.states(host) if it.phase.at <= at <= it.phase.end]
        for (_, before), (at, after) in zip(counts, counts[1:], strict=False):
            left += [at - it.phase.at] * max(0, before - after)
    yield Row("machines that had left the computer, by when", quantiles(left))
    for share in it.noted("hosts", "withheld"):
        yield Row("the share of the time for which its hosts were stopped", f"{share:.0%}")
    yield returns(it)


def returns(it: Figures) -> Row:
    def ready_after_s(host: int) -> float:
        times = (at for at, (is_ready, _) in it.states(host) if is_ready and it.phase.end < at <= it.phase.until)
        return float(next(times, math.inf) - it.phase.end)

    reported = {host for file in it.of("hosts") for host in file.get("mine", ())}
    seconds = {host: ready_after_s(host) for host in it.phase.victims if host in reported}
    return finishing(it, "its hosts were ready, from the fault's end", seconds)


def failover(it: Figures) -> Iterator[Row]:
    rescues: list[float] = []
    for sample in it.samples("hosts"):
        count = sample["counters"].get('roost_takeovers_total{by="rescue"}', 0)
        rescues += [sample["at"] - it.phase.at] * round(count)
    yield Row("machines that were taken over, by when", quantiles(rescues))
    yield returns(it)


def roll(it: Figures) -> Iterator[Row]:
    restarts = it.noted("hosts", "restarts")

    def each(since: str, until: str) -> dict[int, float]:
        return {one["host"]: (one[until] or math.inf) - one[since] for one in restarts if one[since]}

    yield finishing(it, "hosts had exited, from their SIGTERM", each("stopped", "exited"))
    yield finishing(it, "they were ready, from their exit", each("exited", "ready"))
    yield finishing(it, "they were ready, from the phase's start", each("phase", "ready"))
    if hurried := sum(not one["had_settled"] for one in restarts):
        yield Row("hosts that were stopped before the fleet had settled", f"{hurried:,}")
    yield Row("machines that moved, or were rescued", f"{it.rise('roost_takeovers_total'):,}")


PROGRESS = {"slow": relief, "starve": relief, "lose": failover, "wipe": failover, "roll": roll}


def computers(it: Figures) -> Iterator[Row]:
    """Computers whose hosts are all lost are left out. What the uses leave of the time was idle."""
    lost = set(it.phase.victims if it.phase.kind == "lose" else ())
    phase = it.phase
    spans = {"": (phase.at, phase.end), ", afterwards": (phase.end, phase.until)}
    for when, (start, end) in spans.items():
        for role in ("hosts", "bucket", "load"):
            files = [file for file in it.of(role) if when or not set(file.get("mine", [None])) <= lost]
            samples = [sample for file in files for sample in file["samples"] if start < sample["at"] <= end]
            if samples:
                uses = ", ".join(f"{word} {mean(samples, name):.0f}%" for name, word in USES.items())
                yield Row(
                    f"the computers for {role}{when}",
                    f"{uses}, idle {mean(samples, 'idle'):.0f}%; other programs took {mean(samples, 'strangers'):.0f}%; "
                    f"a task waited for a core {mean(samples, 'cpu_stalled'):.0f}% of the time, and for the disk "
                    f"{mean(samples, 'io_stalled'):.0f}%; each sent {mean(samples, 'sent_mb') / SAMPLE_EVERY_S:.0f} MB/s",
                )


def hosts_waited(it: Figures) -> Iterator[Row]:
    counters = it.counters("hosts")

    def total(name: str, *labels: str) -> float:
        keys = (key for key in counters if key.partition("{")[0] == name and all(label in key for label in labels))
        return float(sum(counters[key] for key in keys))

    def average(histogram: str, *labels: str) -> str:
        count = total(f"{histogram}_count", *labels)
        return f"{count:,.0f} at {time(1e3 * total(f'{histogram}_sum', *labels) / count)}" if count else "none"

    cpu_ms = 1e3 * total("process_cpu_seconds_total") / max(it.count("all", *SERVED), 1)
    yield Row("the hosts' own CPU, for each request", f"{cpu_ms:.2f} ms")
    yield Row("waits for a serving thread, and their mean", average("roost_scheduling_delay_seconds"))
    waiting = 'class="waiting"'
    calls = (f"{name}s {average('roost_bucket_call_seconds', waiting, name)}" for name in ("get", "list", "put"))
    queued_s = total("roost_bucket_queued_microseconds_total", waiting) / 1e6
    yield Row("the bucket's calls that requests waited for", f"{', '.join(calls)}; {queued_s:,.0f} s in queues")


def memory(it: Figures) -> Iterator[Row]:
    peaks = []
    for file in it.of("hosts"):
        samples = (sample for sample in file["samples"] if it.phase.at < sample["at"] <= it.phase.until)
        if peak := max(samples, key=lambda sample: sample["peak_mb"], default=None):
            peaks.append((peak, file["me"]))
    peaks.sort(key=lambda peak: peak[0]["peak_mb"])
    for what, (sample, computer) in zip(("median", "largest"), peaks[len(peaks) // 2 :][:1] + peaks[-1:], strict=False):
        gauges = ", ".join(f"{name} {figure}" for name, figure in sample.get("largest", {}).items())
        figure = f"{sample['peak_mb']} MB at {sample['at'] - it.phase.at} s: {gauges}; on {condition(it, computer)}"
        yield Row(f"a host's peak memory, on the {what} computer", figure)


def slowest_wakes(it: Figures) -> Iterator[Row]:
    for end in ("answered", "entered"):
        counts = collections.Counter[str]()
        for file in it.of("load"):
            counts.update(file["slow_wakes"][it.number][end] if "slow_wakes" in file else {})
        if total := counts.total():
            worst = (f"{count / total:.0%} on {condition(it, computer)}" for computer, count in counts.most_common(3))
            yield Row(f"wakes of over {SLOW_WAKE_MS} ms, by where they {end}", f"{total:,}: {', '.join(worst)}")
