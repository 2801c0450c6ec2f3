"""The record of what clients sent and got, and the figures that follow from it. Times are in seconds."""

import collections
import dataclasses
import math
from collections.abc import Iterable, Sequence
from typing import Any

# A client retries for this long. A call that is unserved by then counts as having waited so long.
PATIENCE_S = 30
# The fleet is usual again once this share of calls is within the bar, in every span of this length.
USUAL_SHARE, USUAL_SPAN_S = 0.98, 10


@dataclasses.dataclass(slots=True)
class Call:
    machine: str
    kind: str
    due: float
    # What the judge needs to know of the request and of its answer.
    asked: Any = None
    answer: Any = None
    # When its first try went out, when its last did, and when the client was done with it.
    began: float = math.inf
    sent: float = math.inf
    ended: float = math.inf
    # Of the last try. It is 0 if no connection was made, and -1 if that broke or timed out.
    status: int = -1
    tries: int = 0
    # The tries that may have had their effect, though no answer said so.
    doubts: int = 0
    host: str = ""
    epoch: int = 0
    wake: str = ""

    @property
    def is_served(self) -> bool:
        return 200 <= self.status < 300

    @property
    def wait_ms(self) -> float:
        return 1000 * (self.ended - self.due if self.is_served else PATIENCE_S)


def between(calls: Iterable[Call], start: float, end: float) -> list[Call]:
    return [it for it in calls if start <= it.due < end]


def waits(calls: Iterable[Call]) -> list[float]:
    return [it.wait_ms for it in calls]


def unserved(calls: Iterable[Call]) -> int:
    return sum(not it.is_served for it in calls)


def goodput(calls: Iterable[Call], start: float, end: float) -> float:
    """Answers a second that reached a client which was still waiting."""
    return sum(it.is_served and start <= it.ended < end for it in calls) / (end - start)


def usual_again(calls: Sequence[Call], start: float, end: float, bar_ms: float) -> int | None:
    """The seconds from `start` after which every span up to `end` was usual, or None if the last was not."""
    due, slow = collections.Counter[int](), collections.Counter[int]()
    for call in between(calls, start, end):
        due[int(call.due - start)] += 1
        slow[int(call.due - start)] += call.wait_ms > bar_ms
    found = None
    for first in range(int(end - start) - USUAL_SPAN_S, -1, -1):
        span = range(first, first + USUAL_SPAN_S)
        count = sum(due[it] for it in span)
        if not count or 1 - sum(slow[it] for it in span) / count < USUAL_SHARE:
            break
        found = first
    return found


def true_wakes(calls: Iterable[Call], idle_s: float) -> list[Call]:
    """The calls that Roost called wakes, and whose machine had indeed been left alone for its idle timeout.

    So a call that only queued behind another's wake is not one.
    """
    found, busy_until = [], collections.defaultdict[str, float](lambda: -math.inf)
    for call in sorted(calls, key=lambda it: it.began):
        # A host starts its clock a moment before the client has read the answer.
        if call.is_served and call.wake != "none" and call.began >= busy_until[call.machine] + 0.9 * idle_s:
            found.append(call)
        busy_until[call.machine] = max(busy_until[call.machine], call.ended)
    return found


def moves(sightings: Iterable[tuple[str, int, str]]) -> collections.Counter[str]:
    """How often each machine changed its host, from sightings of (machine, epoch, host)."""
    counts, last = collections.Counter[str](), dict[str, str]()
    for machine, _, host in sorted(set(sightings)):
        counts[machine] += last.get(machine, host) != host
        last[machine] = host
    return counts
