"""Finds the wrong answers in a record of calls.

A client never reads what a call of its own may still be changing (see `Claims`), so each answer has one right
value once the calls are put in order. Only the crash of a machine's host may take its state back.
"""

import collections
import itertools
import math
from collections.abc import Collection, Iterable, Iterator

from .record import Call

# A machine, and an epoch in which its host was killed or silenced.
Crashes = Collection[tuple[str, int]]
RETRYABLE = (-1, 0, 502, 503)


def mix(z: int) -> int:
    z = (z ^ z >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    z = (z ^ z >> 27) * 0x94D049BB133111EB % 2**64
    return z ^ z >> 31


def digest(values: Iterable[int]) -> str:
    total = 0
    for value in values:
        total = mix((total + 1 + value) % 2**64)
    return f"{total:016x}"


def wrong_answers(calls: Iterable[Call], crashes: Crashes) -> list[str]:
    by_machine = collections.defaultdict(list)
    for call in calls:
        by_machine[call.machine].append(call)
    found = []
    for machine, own in by_machine.items():
        lost = {epoch for name, epoch in crashes if name == machine}
        found += [f"{machine}: {it}" for it in (*of_epochs(own), *of_server(own, lost), *of_files(own, lost))]
    return found


def is_lossy(lost: set[int], earlier: int, later: int) -> bool:
    """Whether what was done in the epoch `earlier` may be missing in `later`."""
    return any(earlier <= it < later for it in lost)


def has_outdated(in_order: Iterable[Call]) -> bool:
    """Whether a call comes after another in this order, though it had ended before that was sent."""
    latest_sent = -math.inf
    for call in in_order:
        if call.ended < latest_sent:
            return True
        latest_sent = max(latest_sent, call.sent)
    return False


def of_epochs(calls: list[Call]) -> Iterator[str]:
    yield from (f"a {it.kind} got {it.status}" for it in calls if not it.is_served and it.status not in RETRYABLE)
    served = sorted((it for it in calls if it.is_served), key=lambda it: (it.epoch, it.sent))
    if len({(it.epoch, it.host) for it in served}) > len({it.epoch for it in served}):
        yield "one epoch had two hosts"
    if has_outdated(served):
        yield "an epoch answered after a later one had"


def replay(before: list[Call], calls: list[Call]) -> int:
    """How many of the digests of `calls` are wrong, if the heap had been written by `before`."""
    heap, wrong = {number: value for it in before for number, value in it.asked["write"]}, 0
    for call in calls:
        wrong += call.answer["digest"] != digest(heap.get(it, 0) for it in call.asked["read"])
        heap.update(call.asked["write"])
    return wrong


def fewest_wrong(history: list[Call], stretches: list[list[Call]], unanswered: int) -> int:
    """How many digests are wrong in `stretches`, each of which began from saved state, on the best guess of that state.

    What a crash has lost may first be read after a later crash, so a guess must fit all the stretches that follow.
    """
    if not stretches:
        return 0
    stretch, *later = stretches
    first = stretch[0].answer
    # The state was saved somewhere before the first answer, with only unanswered requests in between.
    earlier = [it for it in history if it.answer["boot_id"] == first["boot_id"] and it.answer["counter"] < first["counter"]]
    counts = []
    for kept in range(len(earlier), max(-1, len(earlier) - unanswered - 1), -1):
        counts.append(replay(earlier[:kept], stretch) or fewest_wrong(earlier[:kept] + stretch, later, unanswered))
        if not counts[-1]:
            break
    return min(counts)


def of_server(calls: list[Call], lost: set[int]) -> Iterator[str]:
    """The server numbers the requests that it carries out, and answers each with a digest of what that read."""
    requests = [it for it in calls if it.kind == "request"]
    served = sorted((it for it in requests if it.is_served), key=lambda it: (it.epoch, it.answer["counter"]))
    if has_outdated(served):
        yield "the server's counter disagrees with the order of the requests"
    if any(it.answer["name"] != it.machine for it in served):
        yield "another machine answered"
    # Between two crashes nothing may be lost, whatever the moves.
    stretches = [list(own) for _, own in itertools.groupby(served, lambda it: sum(at < it.epoch for at in lost))]
    unanswered = sum(it.doubts for it in requests)
    for stretch in stretches:
        counters, boots = [it.answer["counter"] for it in stretch], {it.answer["boot_id"] for it in stretch}
        if len(boots) > 1 or counters != sorted(set(counters)):
            yield "the server's state went back without a crash"
        elif counters[-1] - counters[0] + 1 - len(counters) > unanswered:
            yield "the server carried out a request twice, or one that was refused"
    if wrong := fewest_wrong([], stretches, unanswered):
        yield f"{wrong} digests are wrong"


def of_files(calls: list[Call], lost: set[int]) -> Iterator[str]:
    """An `edit` replaces a file. Any other call expects its output, or else the checksum of a file as last edited."""
    edits = collections.defaultdict[str, list[Call]](list)
    for call in sorted((it for it in calls if it.is_served and it.kind != "request"), key=lambda it: it.sent):
        if call.kind == "edit":
            edits[call.asked["file"]].append(call)
            continue
        allowed = []
        for edit in reversed(edits[call.asked.get("file", "")]):
            allowed.append(edit.asked["expected"])
            if not is_lossy(lost, edit.epoch, call.epoch):
                break
        else:
            allowed.append(call.asked["expected"])
        if call.answer not in allowed:
            yield f"a {call.kind} gave {call.answer!r}, and not {allowed[0]!r}"
