"""The figures of the Linux reference load, for scripts/benchmarks-page, from the lines of scripts/wakes.

The nth run of a row is compared with the baseline's nth run, which was made just before it.
"""

import collections
import math
import operator

KINDS = ("hot", "warm", "cold")
PAUSED_MIB = 64
BASELINE = "`ebe6d54`"
# The rows that are reported without a target.
OTHERS = {
    "linux-cold": "a host that starts with an empty cache",
    "linux-separate": "32 machines that were started separately",
    "linux-4-gib": "64 machines of 4 GiB",
    "linux-perl": "150 Perl servers, on which nothing was tuned",
}


def column(runs, name):
    """A figure that a run lacks is not a number, and so meets no target."""
    return [math.nan if run[name] in (None, "-", "failed") else float(run[name]) for run in runs]


def listed(values):
    def shown(value):
        if not math.isfinite(value):
            return "none" if math.isnan(value) else "never"
        return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"

    return ", ".join(map(shown, values))


def ms(runs, name):
    return f"{listed(column(runs, name))} ms"


def waits(runs, kind=""):
    return f"p50 {ms(runs, f'{kind}p50_ms')}; p99 {ms(runs, f'{kind}p99_ms')}"


def awake(runs):
    return f"p50 {ms(runs, 'yardstick_ms')}; p99 {ms(runs, 'awake_p99_ms')}"


def by_kind(runs):
    shares = {kind: [round(100 * it) for it in column(runs, f"{kind}_share")] for kind in KINDS}
    present = [kind for kind in KINDS if any(map(math.isfinite, column(runs, f"{kind}_p50_ms")))]
    return ". ".join(f"{kind.title()}, {listed(shares[kind])}%: {waits(runs, f'{kind}_')}" for kind in present)


def within(values, limits):
    return 0 < len(values) <= len(limits) and all(map(operator.le, values, limits))


def figure(what, result, target=None, met=None):
    return {"what": what, "result": result} | ({"target": target, "met": met} if target else {})


def reference(now, before):
    met = all(within(column(now, it), column(before, it)) for it in ("yardstick_ms", "awake_p99_ms"))
    yield "awake", figure("A request to an awake 1 GiB server", awake(now), f"{BASELINE}'s {awake(before)}", met)
    for which, yardstick, times in (("p50", "yardstick_ms", 2), ("p99", "awake_p99_ms", 3)):
        ratios = list(map(operator.truediv, column(now, f"{which}_ms"), column(now, yardstick)))
        result = f"{ms(now, f'{which}_ms')}, or {listed(ratios)} times an awake request's"
        what = f"All wakes, {which}, with 32 GiB for paused guests"
        yield which, figure(what, result, f"{times} times", all(it <= times for it in ratios))
    yield "kinds", figure("Those wakes by kind", by_kind(now))
    yield "before", figure(f"All wakes on {BASELINE}, which restores every machine", waits(before))


def budget(name, what, now, before):
    met = within(column(now, "p99_ms"), column(before, "p99_ms"))
    yield name, figure(f"All wakes, with {what}", waits(now), f"{BASELINE}'s p99 of {ms(before, 'p99_ms')}", met)
    yield f"{name}-kinds", figure("Those wakes by kind", by_kind(now))


def paused(name, what, now):
    """What the computer gets back when the host ends leaves out the page cache of the host's cache."""
    freed, cache = column(now, "paused_mib"), column(now, "paused_cache_mib")
    total = list(map(operator.add, freed, cache))
    result = f"{listed(total)} MiB, of which {listed(cache)} is the host's cache"
    yield name, figure(f"Memory of a paused guest of {what}", result, f"{PAUSED_MIB} MiB", all(it <= PAUSED_MIB for it in total))


def cpu(now, before):
    met = within(column(now, "cpu_ms"), [it / 4 for it in column(before, "cpu_ms")])
    target = f"a quarter of {BASELINE}'s {ms(before, 'cpu_ms')}"
    yield "cpu", figure("CPU for a wake and its sleep", ms(now, "cpu_ms"), target, met)


def bucket(now):
    sleeps = f"over {listed(column(now, 'sleeps'))} sleeps"
    for name, what, heading, limit in (
        ("writes", f"Bucket writes for each sleep, {sleeps}", "writes_per_sleep", 1.2),
        ("bytes", "Bytes that they write, before compression, over those that changed", "packed_over_changed", 2),
        ("stored", "Bytes stored, over live data, at the end", "stored_over_live", 2),
    ):
        values = column(now, heading)
        yield name, figure(what, listed(values), str(limit), all(it <= limit for it in values))


def each(now, before):
    if runs := now["linux"]:
        yield from reference(runs, before["linux"])
    for name, what in (("quarter", "8 GiB for paused guests"), ("none", "no paused guests")):
        if runs := now[f"linux-{name}"]:
            yield from budget(name, what, runs, before["linux"])
    if runs := now["linux-only-wakes"]:
        yield from paused("paused", "1 GiB", runs)
        yield from cpu(runs, before["linux-only-wakes"])
    if runs := now["linux"]:
        yield from bucket(runs)
    for row, what in OTHERS.items():
        if runs := now[row]:
            more = "" if row == "linux-cold" else f". Awake: {awake(runs)}"
            yield row, figure(f"Wakes of {what}", by_kind(runs) + more)
    for kind, what in (("awake", "awake"), ("thawed", "thawed"), ("restored", "restored from local files")):
        if runs := now[f"qemu-alone-{kind}"]:
            yield f"alone-{kind}", figure(f"The same servers in QEMU alone, {what}", waits(runs))


def derive(runs):
    """Gives each figure by its id. With a wrong answer in any of the runs, no target is met."""
    builds = collections.defaultdict(lambda: collections.defaultdict(list))
    for run in runs:
        builds[run["build"]][run["row"]].append(run)
    figures = {f"reference-{name}": it for name, it in each(builds["now"], builds["baseline"])}
    if wrong := sum(it for it in column(runs, "wrong") if it > 0):
        for it in figures.values():
            it.update(result=f"{it['result']}; **{wrong:,.0f} answers were wrong**", met=False)
    return figures
