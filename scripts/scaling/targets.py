"""What must hold in each phase, and the measured figure beside it."""

import dataclasses
import math
from collections.abc import Iterator

from .load import CACHED, STRANDED
from .results import WAKES, Figures
from .schedule import RELIEF_S

# `safety` holds on any computer, however busy. `limits` hold on any that can carry the load.
# `targets` are waits, which need computers that do nothing else.
LEVELS = SAFETY, LIMITS, TARGETS = ("safety", "limits", "targets")
PROMISE_MS = 10_000
# A freeze longer than the first outlasts a client's retries, and one past the second is a pause.
RETRIED_S, LONGEST_RIDE_OUT_S = 20, 55
# The list prices of S3 Standard in us-east-1.
DOLLARS_A_CALL = {"gets": 0.4e-6, "puts": 5e-6, "lists": 5e-6, "deletes": 0}
MONTH_S = 730 * 3600


@dataclasses.dataclass
class Row:
    """A row without a level is only reported."""

    what: str
    figure: str
    level: str = None
    holds: bool = True


def time(ms):
    if ms is None or ms == math.inf:
        return "none" if ms is None else "never"
    return f"{ms / 1e3:.2f} s" if ms >= 1000 else f"{ms:.1f} ms"


def none(what, count, level):
    return Row(what, f"{count:,}", level, count == 0)


def at_most(what, ms, limit_ms):
    """Where nothing was measured, nothing has been shown."""
    return Row(what, time(ms), TARGETS, ms is not None and ms <= limit_ms)


def against_steady(it, what, times, window, *series):
    p99, steady = it.ms(0.99, window, *series), it.steady_p99(*series)
    what = f"{what}, p99 within {times}x steady"
    if not p99 or not steady:
        return Row(what, "none were served", TARGETS, False)
    if math.inf in (p99, steady):
        return Row(what, f"{time(p99)} against {time(steady)}", TARGETS, False)
    figure = f"{time(p99)} against {time(steady)}: {p99 / steady:.2f}x"
    return Row(what, figure, TARGETS, p99 <= times * steady)


def spread(it, window, *series):
    p50, p99, most = (time(it.ms(share, window, *series)) for share in (0.5, 0.99, 1))
    count = it.count(window, *series)
    return f"{count:,}: p50 {p50}, p99 {p99}, slowest {most}" if count else "none"


def every_phase(it):
    phase, lost = it.phase, sum(loss[2] for loss in it.lost_on_the_living())
    yield none("wrong answers", it.wrong(), SAFETY)
    yield none("state lost on living hosts", lost, SAFETY)
    if phase.kills():
        yield Row("state lost on killed hosts", f"{it.lost_on_the_killed():,}")
    yield from leases(it)
    yield from punctuality(it)
    yield from promptness(it)
    yield Row("wakes that met only sound computers", spread(it, "all", "way:sound"))
    yield Row("wakes that met one whose time was withheld", spread(it, "all", "way:withheld"))
    never, unplaced = it.count("all", "never", "theirs never"), it.count("all", "unplaced")
    outlasts_retries = phase.kind == "freeze" and phase.end - phase.at > RETRIED_S
    level = None if outlasts_retries else LIMITS
    yield none("requests never served within their retries", never, level)
    yield none("requests not sent, for want of a machine", unplaced, level)
    peak_mb = it.most("hosts", "peak_mb")
    if it.are_probes:
        most = 150 if it.machines <= 180_000 else 400
        yield Row(f"a host's peak memory, at most {most} MB", f"{peak_mb} MB", LIMITS, 0 < peak_mb <= most)
    else:
        yield Row("a host's peak memory, without its guests", f"{peak_mb} MB")
        boots = sum(second["booted"] for second in it.seconds.values())
        yield none("answers that waited for a boot", boots, TARGETS)
    if phase.kind not in ("steady", "restart") and phase.windows()["recovered"][0] < phase.until:
        yield against_steady(it, "15 s after: warm wakes", 2, "recovered", *CACHED)
        yield Row("15 s after: cold wakes", spread(it, "recovered", "cold", "boot"))
        yield Row("15 s after: on a new host", spread(it, "recovered", "moved", "theirs"))


def leases(it):
    """A host that is to be killed is not asked, so any that says it lost its lease was alive."""
    yield none("leases ended on living hosts", it.rise("roost_leases_lost_total"), SAFETY)
    counters = sorted(it.counters("hosts").items())
    words = ("leases_", "lease_lapses", "resign", "reclaim", "guests_lost")
    rises = [f"{name} {rise:,}" for name, rise in counters if any(word in name for word in words)]
    if rises:
        yield Row("leases and guests", ", ".join(rises).replace("roost_", "").replace("_total", ""))


def punctuality(it):
    """A generator that falls behind spoils the waits, and spares the fleet a part of its load."""
    late = it.waits("all", "generator:late")
    count = sum(count for micros, count in late.items() if micros > 1e6)
    count += it.count("all", "generator:full")
    figure = f"{count:,}; the latest by {time(it.ms(1, 'all', 'generator:late', 'generator:full'))}"
    figure += ": THE GENERATOR FELL BEHIND" if count else ""
    yield Row("requests sent over 1 s late", figure, TARGETS, count == 0)


def promptness(it):
    """Delivery is not seen from outside, but an answer proves it. In a freeze a guest with a volume
    may have had its request in time, and be waiting for the bucket itself."""

    def names(*prefixes):
        found = [name for prefix in prefixes for name in it.series("all", prefix)]
        return [name for name in found if it.phase.kind != "freeze" or not name.endswith("+volume")]

    slowest = it.ms(1, "all", *names("refused:", "attempt:"))
    yield at_most("slowest refusal or answer, 10 s", slowest, PROMISE_MS)
    in_host = it.count("all", *names("overdue:in the host"))
    figure = f"{in_host:,}; the longest held {time(it.ms(1, 'all', *names('host:held-to-refuse')))}"
    yield Row("refusals that a host held over 10 s", figure, LIMITS, in_host == 0)
    if late := [f"{name} {it.count('all', name):,}" for name in it.series("all", "overdue:")]:
        yield Row("attempts that failed after 10 s", ", ".join(late).replace("overdue:", ""))
    yield Row("refusals", spread(it, "all", *it.series("all", "refused:")))


def steady(it):
    wakes, seconds = it.count("all", *WAKES), it.phase.until - it.phase.at
    answered = sum(second["answered"] for second in it.seconds.values())
    figure = f"{answered / seconds:,.0f}, {wakes / seconds:,.0f} of them wakes"
    yield Row("requests served a second", figure, SAFETY, wakes > 0)
    if not it.are_probes:
        yield Row("all wakes", spread(it, "all", *WAKES))
        yield Row("hot wakes", spread(it, "all", "hot"))
    yield Row("warm wakes", spread(it, "all", "warm"))
    yield Row("cold wakes", spread(it, "all", "cold", "boot"))
    yield Row("no wake", spread(it, "all", "none", "none+volume"))
    yield none("refused without a fault", it.count("all", *it.series("all", "refused:")), LIMITS)
    gossip = it.busiest_gossip_kb_s()
    yield Row("the busiest host's gossip, 50 kB/s", f"{gossip:.1f} kB/s", LIMITS, gossip <= 50)
    rows = it.rise("roost_gossip_rows_written_total") / it.hosts / seconds
    yield Row("rows written by a host, 1 a second", f"{rows:.3f}", LIMITS, rows <= 1)
    yield bucket_calls(it)


def bucket_calls(it: Figures) -> Row:
    totals, seconds = it.counters("bucket"), it.phase.until - it.phase.at
    rates = ", ".join(f"{totals[name] / seconds:,.1f} {name}" for name in (*DOLLARS_A_CALL, "slow_downs"))
    dollars = sum(totals[name] * price for name, price in DOLLARS_A_CALL.items()) * MONTH_S / seconds
    return Row("bucket calls a second", f"{rates}: ${dollars:,.0f} a month on S3")


def burst(it: Figures) -> Iterator[Row]:
    firsts = ("burst:answered", "burst:never")
    yield none("forks that never answered", it.phase.settings["forks"] - it.count("all", firsts[0]), LIMITS)
    yield at_most("a fork's first answer, p99 of 1 s", it.ms(0.99, "all", *firsts), 1000)
    yield Row("forks made", spread(it, "all", "burst:made"))
    yield Row("their first answers", spread(it, "all", *firsts))
    yield against_steady(it, "the others' wakes", 2, "fault", *WAKES)
    are_deleted = it.count("all", "burst:all deleted") == len(it.of("load"))
    yield Row("all were then deleted", time(it.ms(1, "all", "burst:all deleted")), LIMITS, are_deleted)
    yield Row("a host's gossip in the worst 10 s", f"{it.gossip_kb_s(10):.1f} kB/s")
    yield bucket_calls(it)


def freeze(it):
    """Only a write to a volume needs the bucket: a probe answers other requests meanwhile. So all
    others count, and as the slowest if they were never served."""
    running = ("none", "none+volume", "stranded")
    if it.phase.end - it.phase.at <= LONGEST_RIDE_OUT_S:
        yield against_steady(it, "frozen: running machines", 2, "fault", *running)
        yield against_steady(it, "frozen: warm wakes", 2, "fault", *CACHED, "stranded wake")
    yield Row("frozen: running, with no volume", spread(it, "fault", "none"))
    yield Row("frozen: running, with a volume, not writing it", spread(it, "fault", "none+volume"))
    yield Row("frozen: never served, and writing no volume", f"{it.count('fault', *STRANDED):,}")
    yield Row("frozen: what needs the bucket", spread(it, "fault", "volume", "cold", "moved"))


def split(it):
    refusals = it.series("fault, from 5 s", "refused:")
    p99 = it.ms(0.99, "fault, from 5 s", *refusals)
    yield Row("a refusal's p99 from 5 s on, under 1 s", time(p99), TARGETS, (p99 or 0) < 1000)


def cut(it):
    slowest = it.ms(1, "fault", "theirs", "theirs never")
    yield at_most("their machines answer from the other side, 10 s", slowest, PROMISE_MS)
    yield Row("their machines, first 10 s", spread(it, "first 10 s", "theirs", "theirs never"))


def lose(it):
    limit_s = 6 if not it.are_probes else 3.5 if len(it.phase.victims) == 1 else 5
    p99 = it.ms(0.99, "first 10 s", "theirs", "theirs never")
    yield at_most(f"their machines' p99 in the first 10 s, {limit_s} s", p99, limit_s * 1e3)
    yield Row("their machines, all the while", spread(it, "fault", "theirs", "theirs never"))
    yield against_steady(it, "the others' wakes", 1.5, "fault", *WAKES)


def roll(it):
    count, due = sum(bool(one["ready"]) for one in it.noted("hosts", "restarts")), len(it.phase.victims)
    yield Row("hosts that left and were started again", f"{count} of {due}", LIMITS, count == due)
    yield Row("machines on a new host", spread(it, "all", "theirs", "theirs never"))
    yield Row("all other wakes", spread(it, "all", *WAKES))
    if outcomes := it.noted("load", "attached"):
        broken = list(filter(None, outcomes))
        figure = "; ".join([f"{len(outcomes) - len(broken)} of {len(outcomes)}", *broken[:2]])
        yield Row("attached commands that lost no output", figure, LIMITS, not broken)


def starve(it):
    yield Row("starved: machines that left", spread(it, "fault", "theirs", "theirs never"))
    yield Row("starved: all other wakes", spread(it, "fault", *WAKES))


def slow(it):
    yield at_most("its machines that left, p99 of 5 s", it.ms(0.99, "fault", "theirs", "theirs never"), 5000)
    yield Row("all other wakes", spread(it, "fault", *WAKES))
    if it.phase.at + RELIEF_S < it.phase.end:
        yield against_steady(it, "from 20 s on: wakes", 1.2, "fault, from 20 s", *WAKES)
    yield Row("connections that hosts tried to make", f"{it.rise('roost_peer_dials_total', end=it.phase.end):,}")


def wipe(it):
    first_s = it.first_answer_s()
    yield at_most("first answers, 10 s", first_s and first_s * 1e3, PROMISE_MS)
    start, end = it.refusing() or (it.phase.at, it.phase.until)
    bucket = it.counters("bucket", start, end)
    moved = bucket["bytes_in"] + bucket["bytes_out"]
    share = it.rise("roost_cold_wake_used_bytes_total", start, end) / max(moved, 1)
    figure = f"{share:.0%} of {moved / (end - start) / 1e6:,.0f} MB/s, for {end - start} s"
    yield Row("useful share of the bucket's bytes while refusing, half", figure, TARGETS, share >= 0.5)
    for how, at_first_attempt in (("within their retries", False), ("at once", True)):
        since_s = it.served_from_s(at_first_attempt)
        yield Row(f"99% are served {how}", "not yet" if since_s is None else f"from {since_s} s")
    worst = it.gossip_kb_s(60)
    figure = f"{worst:.0f} kB/s; in the worst 10 s, {it.gossip_kb_s(10):.0f}"
    yield Row("a host's gossip in the worst minute, 100 kB/s", figure, TARGETS, worst <= 100)


OWN_ROWS = {rows.__name__: rows for rows in (steady, burst, freeze, split, cut, lose, roll, starve, slow, wipe)}


def of_phase(it):
    yield from every_phase(it)
    yield from OWN_ROWS.get(it.phase.kind, lambda _: ())(it)


def of_run(run):
    """These take in the set-up, and whatever came between the schedules."""
    right, undecided = run.total("right"), run.total("undecided")
    yield Row("right answers", f"{right:,}, and {undecided:,} undecided", SAFETY, right > 0)
    yield none("wrong answers", run.total("wrong"), SAFETY)
    lost = sum(count for _, _, count, _, kill in run.losses() if not kill)
    yield none("state lost on living hosts", lost, SAFETY)
    if any(it.phase.kind == "audit" for it in run.phases):
        audited = [it for it in run.generators.values() if it["phases"][-1]["kind"] == "audit"]
        missing = sum(not it.get("read_back") for it in audited)
        yield none("generators that did not read every volume back", missing, SAFETY)
    yield none("troubles of the run itself", len(run.troubles), SAFETY)
