"""The table of targets, and the detail of one phase for when it has missed one."""

import collections
import time
import traceback
from collections.abc import Iterator

from . import breakdown, targets
from .load import SERVED
from .results import Figures, Run
from .role import SAMPLE_EVERY_S


def table(directory, demand):
    """Prints every phase, and gives the misses at the level `demand` or a graver one."""
    run, misses = Run(directory), []
    demanded = targets.LEVELS[: targets.LEVELS.index(demand) + 1]

    def show(title, rows):
        for row in rows:
            verdict = ("pass" if row.holds else "MISS") if row.level else ""
            print(f"  {verdict:5}{row.what:58}{row.figure}")
            if row.level in demanded and not row.holds:
                misses.append(f"{title}: {row.what}: {row.figure}")

    for number, it in enumerate(run.phases):
        print(f"\n{number}. {it.phase}, at {time.strftime('%T', time.gmtime(it.phase.at))} UTC")
        if it.phase.kind == "audit":
            show(it.phase, targets.leases(it))
            continue
        # What a failed computer has left out of one phase must not cost the report of the others.
        try:
            unrest = it.unrest()
            print(f"  It began {'NOT CALM: ' + ', '.join(unrest) if unrest else 'calm'}.\n  {rig(it)}")
            show(it.phase, targets.of_phase(it))
            print("  Where the time went:")
            show(it.phase, breakdown.of_phase(it))
        except Exception:
            show(it.phase, [targets.Row("the rest of this phase's report", traceback.format_exc(), targets.SAFETY, False)])
    print("\nThe whole run")
    show("the whole run", targets.of_run(run))
    losses = [
        f"{count} went back on {host}, such as {machine}, last answered at {second}"
        for second, host, count, machine, kill in run.losses()
        if not kill
    ]
    for line in [*run.troubles[:10], *wrong_answers(run, 5), *losses[:5]]:
        print(f"  {line}")
    return misses


def wrong_answers(run, most=None):
    """Their totals by promise, and then the machines that had the most."""
    machines = sorted(run.wronged(), key=lambda it: -sum(it[1].values()))
    totals = sum((collections.Counter(counts) for _, counts, _ in machines), collections.Counter())
    if machines:
        yield f"wrong answers from {len(machines):,} machines: {dict(totals)}. `--wrong` lists them."
    for machine, counts, first in machines[:most]:
        first = (first or "there was no room to keep it").replace("\n", "\n    ")
        yield f"{machine}: {counts}. The first: {first}"


def rig(it):
    """Whether the figures may be the computers' and not the fleet's."""

    def busy(role):
        each = [sample["busy"] for sample in it.samples(role)] or [0]
        return f"{role} {sum(each) / len(each):.0f}% (at most {max(each)})"

    roles = ("hosts", "bucket", "load")
    free_gb = min((sample["free_gb"] for role in roles for sample in it.samples(role)), default=0)
    late = targets.time(it.ms(0.99, "all", "generator:late"))
    behind = targets.time(it.ms(1, "all", "generator:checker"))
    withheld = sorted(map(it.withheld, it.files))
    return (
        f"Busy: {', '.join(map(busy, roles))}. "
        f"Withheld: {withheld[len(withheld) // 2]:.0f}% at the median, {withheld[-1]:.0f}% at most. Sent late, p99: {late}. "
        f"Checked late, at most: {behind}. Least disk: {free_gb} GB."
    )


def detail(directory, number):
    it = Run(directory).phases[number]
    print(f"{it.phase}, from {it.phase.at}. Harmed: {it.phase.victims[:50]}")
    for part in (timeline, waits, counters, computers, notable, excerpts, warnings, logs, traces):
        print(f"\n== {part.__name__}")
        print(*part(it), sep="\n")


def timeline(it):
    """Requests go by when they were due, answers by when they came, and rates are a second."""
    rows = [moment(it, at) for at in range(it.phase.at, it.phase.until, SAMPLE_EVERY_S)]
    widths = {head: max(len(head), 6) for row in rows for head in row}
    yield " ".join(head.rjust(width) for head, width in widths.items())
    for row in rows:
        yield " ".join(f"{row[head]:{width}.0f}" for head, width in widths.items())


def moment(it, at):
    end = at + SAMPLE_EVERY_S
    seconds, hosts = [it.seconds[second] for second in range(at, end)], it.samples("hosts", at, end)
    load, bucket = sum(seconds, collections.Counter()), it.counters("bucket", at, end)

    def each(name):
        return [sample[name] for sample in hosts] or [0]

    def slowest(name):
        return max(second[f"slowest {name}"] for second in seconds)

    counts = ("answered", "hot", "warm", "cold", "moved", "retried", "never", "unplaced", "refused")
    totals = {
        "served": sum(load[name] for name in SERVED),
        **{name: load[name] for name in counts},
        "gossip_kB": sum(sum(sample["gossip"].values()) for sample in hosts) / it.hosts / 1e3,
        "resent": sum(each("resent")),
        "calls": sum(bucket[name] for name in ("gets", "puts", "lists", "deletes")),
        "MB_in": bucket["bytes_in"] / 1e6,
        "MB_out": bucket["bytes_out"] / 1e6,
    }
    return {
        "s": at - it.phase.at,
        **{name: total / SAMPLE_EVERY_S for name, total in totals.items()},
        "warm_ms": slowest("warm"),
        "none_ms": slowest("none"),
        "late_ms": slowest("generator:late"),
        **{name: sum(each(name)) for name in ("ready", "machines", "running", "held")},
        "members": min(each("members")),
        "busy": sum(each("busy")) / len(each("busy")),
        "busiest": max(each("busy")),
        "peak_MB": max(each("peak_mb")),
    }


def waits(it):
    for window in ("fault", "recovered", "all"):
        for name in it.series(window):
            yield f"{window:10}{name:44}{targets.spread(it, window, name)}"


def counters(it):
    return [f"{rise:16,.0f} {name}" for name, rise in sorted(it.counters("hosts").items())]


def computers(it):
    for file in it.files:
        samples = [s for s in file["samples"] if it.phase.at < s["at"] <= it.phase.until] or [{}]
        names = ("resent", "datagrams_lost", "dials_dropped", "busy")
        resent, lost, dropped, busy = ([sample.get(name, 0) for sample in samples] for name in names)
        sent_mb = sum(sample.get("counters", {}).get("bytes_out", 0) for sample in samples) / 1e6
        yield (
            f"{file['role']} {file['me']}: {sum(busy) / len(busy):.0f}% busy, at most {max(busy)}; "
            f"{it.withheld(file):.0f}% withheld; "
            f"{sum(resent)} segments resent, {sum(lost)} datagrams lost, {sum(dropped)} dials dropped"
            + (f", {sent_mb:,.0f} MB read" if sent_mb else "")
        )


def notable(it):
    at, until = it.phase.at, it.phase.until
    events = [event for file in it.of("hosts") for event in file["notable"] if at <= event[0] <= until]
    for second, host, rises in sorted(events, key=lambda event: event[:2])[:300]:
        yield f"{second - at:4} s host-{host} {rises}"
    for second, host, count, machine, _ in sorted(it.lost_on_the_living())[:50]:
        yield f"{second - at:4} s {host} last answered for {count} that went back, such as {machine}"


def excerpts(it: Figures) -> Iterator[str]:
    """The ends of the logs of the first hosts that had a lease lapse, resigned or lost a guest."""
    kept = (excerpt for file in it.of("hosts") for excerpt in file.get("excerpts", ()))
    for at, host, text in sorted(one for one in kept if it.phase.at < one[0] <= it.phase.until)[:24]:
        yield f"-- host-{host} at {at - it.phase.at} s\n{text}"


def warnings(it):
    """Those of the three computers that had most. The first phase has the set-up's too."""
    since, until = it.phase.at if it.number else 0, it.phase.until
    each = [[line for line in file.get("warnings", []) if since < line[0] <= until] for file in it.files]
    for lines in sorted(each, key=len, reverse=True)[:3]:
        yield from (f"{at - it.phase.at:4} s {name}: {line}" for at, name, line in lines[:200])


def logs(it):
    counts, examples = collections.Counter(), collections.defaultdict(list)
    for file in it.files:
        for kind, seen in file["logs"][it.number].items():
            counts[kind] += seen["count"]
            examples[kind] += seen["examples"]
    for kind, count in counts.most_common():
        yield f"{count:,} like:"
        yield from (f"    {line}" for line in sorted(examples[kind])[:4])


def traces(it):
    for file in it.of("load"):
        for trouble, kept in file["traces"][it.number].items():
            for trace in sorted(kept, key=lambda trace: trace["due"]):
                due_s = trace["due"] - it.phase.at
                yield f"{due_s:7.2f} {trouble}: {trace['machine']}, last on {trace['owner']}"
                for attempt in trace["attempts"]:
                    sent_s, entry = attempt["sent"] - it.phase.at, file["names"][attempt["entry"]]
                    outcome = f"{attempt['took_ms']} ms: {attempt['label']}: {attempt['words']}"
                    yield f"    {sent_s:7.2f} at host-{entry}, {outcome}"
