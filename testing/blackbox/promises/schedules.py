#!/usr/bin/env python3
"""Gives probes a `wake_every_s`, sends them no request, and takes their hosts away for longer than a failover takes.

Only their status is read, which is not activity. A wake lasts for a quarter of its period, so the readings show each one.
"""

import itertools
import time
from collections.abc import Callable, Iterator

from judge import INF, Line, group
from rig import given, now
from trial import Trial, Verdict, main

PERIODS_S = {f"s{number}": period for number, period in enumerate([8, 8, 8, 8, 12, 12, 12, 20, 20, 0, 0])}
# For how long after a fault no host need make a wake. A dead host's machines may be orphaned for 3 s and 20 s more, or for
# 7.5 s and 20 s if its monitor died too. One that leaves or is cut off hands them over,
# which may take the 10 s that a request may wait.
HOSTLESS_S = {"kill": 23, "power": 27.5, "term": 10, "split": 10, "drain": 0}
WIPE_S = 38 + 20  # The same if every host died, since these have zones, and so the longer ride-out.
READING_S = 2  # What a wake and the reading of it may take.


class Schedules(Trial):
    LINUX, PAUSE_S, FAULTS = False, 8, "zone_silent kill term drain isolate upgrade wipe"

    def clients(self) -> list[Callable[[], None]]:
        for number, (name, period) in enumerate(PERIODS_S.items()):
            first = {"name": name, "idle_timeout_ms": 100, "pause": number % 3 == 0}
            made = self.fleet.insist("POST", "/v1/machines", {**first, "wake_every_s": 3600 if number % 2 else period})
            given(made.status == 201, f"no machine: {made}")
            if number % 2:
                self.fleet.insist("PATCH", f"/v1/machines/{name}", {"wake_every_s": period})
        given(self.fleet.insist("POST", "/v1/machines/s0/fork", {"name": "fork"}).status == 201, "no fork")
        return [lambda pair=pair: self.watch(*pair) for pair in {**PERIODS_S, "fork": PERIODS_S["s0"]}.items()]

    def watch(self, name: str, period: int) -> None:
        """It goes on after the last fault, until that excuses nothing."""
        deadline = INF
        while now() < deadline:
            self.call("status", name, "GET", f"/v1/machines/{name}", period=period)
            time.sleep(0.25)
            deadline = min(deadline, now() + WIPE_S + 17) if self.stop.is_set() else INF


class SchedulesVerdict(Verdict):
    NEEDS = ["schedule", "keep-awake"]

    def judge(self) -> None:
        self.readings = group((op for op in self.ops if op.ok), lambda op: op.name)
        for readings in self.readings.values():
            period = readings[0].period
            known = [op for op in readings if op.json["state"] in ("running", "asleep", "paused")]
            wakes = [b for a, b in itertools.pairwise(known) if is_running(b) and not is_running(a)]
            if not period:
                self.expect("keep-awake", not wakes, "a machine with no schedule woke", wakes[:1])
                continue
            for a, b in itertools.pairwise([readings[0], *filter(is_running, known), readings[-1]]):
                if b.sent - a.done > 1:
                    seen = [op for op in readings if a.done <= op.done <= b.done]
                    blind = any(y.done - x.sent > period / 4 for x, y in itertools.pairwise(seen))
                    held = b.sent <= self.due(a.done + period * (1 + blind))
                    self.expect("schedule", held, "a wake was missed", a, b, self.during(a.done - 30, b.sent))
            for a, b in zip(
                wakes, wakes[2:], strict=False
            ):  # One of three may be late, but a whole period is between them.
                if not self.crashes(a.sent - period, b.done):
                    self.expect("schedule", b.done - a.sent > period - READING_S, "three wakes in a period", a, b)
            for a, b in itertools.pairwise(wakes):
                if not self.during(a.sent - 30, a.done) and not self.crashes(a.sent, b.done):
                    self.expect("schedule", b.done - a.sent > period - READING_S, "two wakes in a period", a, b)

    def due(self, alarm: float) -> float:
        """By when a wake must have been seen that falls due by `alarm`."""
        for fault in sorted(self.during(-INF, INF), key=lambda fault: fault.start):
            if fault.start < alarm + READING_S:
                is_wipe = fault.fault == "power" and len(fault.hosts) == Schedules.HOSTS
                alarm = max(alarm, fault.end + (WIPE_S if is_wipe else HOSTLESS_S[fault.fault]))
        return alarm + READING_S

    def spoilings(self) -> Iterator[tuple]:
        def states(readings: list[Line], *cycle: str) -> list[tuple]:
            return [(op, {"json": {"state": cycle[at % len(cycle)]}}) for at, op in enumerate(readings)]

        last = [op for op in self.readings["s0"] if op.sent > self.faults[-1].end]
        yield "a schedule is lost in the last fault", "schedule", states(last, "asleep")
        yield "missed wakes are each made up for", "schedule", states(last[-8:], "asleep", "running")
        yield "a schedule that was removed goes on", "keep-awake", states(self.readings["s9"][-1:], "running")


def is_running(status: Line) -> bool:
    return status.json["state"] == "running"


if __name__ == "__main__":
    main(Schedules, SchedulesVerdict)
