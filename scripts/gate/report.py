"""What a run prints at its end, from the files that its stages left."""

import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from xml.etree import ElementTree

SLOWEST_TESTS, FAILED_TESTS_SHOWN, LINES_OF_A_TEST, LINES_OF_A_LOG, LONGEST_LINE = 10, 10, 30, 80, 400
# Some CI services keep no more of a run's output than its end.
LAST_WORDS_CHARS = 1400
# Where the programs of the stages begin to say what has failed.
EVIDENCE = re.compile(
    r"^(?:seed \d+: |--- \S+, seed |=+ (?:FAILURES|ERRORS) =+$|FAILED: |(?:FAIL|ERROR): |error(?:\[\w+\])?: |Diff in )", re.M
)


@dataclass
class Result:
    name: str
    # Its log is `log`, its skipped tests are in `skipped`, and nextest's reports are `*.xml`.
    folder: Path
    verdict: str = "NOT RUN"
    cores: int = 0
    began_s: float = 0
    took_s: float = 0

    def read(self, file: str) -> str:
        path = self.folder / file
        return path.read_text(errors="replace") if path.exists() else ""

    def tests(self) -> Iterator[ElementTree.Element]:
        for report in sorted(self.folder.glob("*.xml")):
            try:
                yield from ElementTree.parse(report).iter("testcase")
            except ElementTree.ParseError:
                # Its stage was killed while writing it, and has failed for that.
                continue

    def failed_tests(self) -> list[ElementTree.Element]:
        return [it for it in self.tests() if it.find("failure") is not None or it.find("error") is not None]

    def failed_seeds(self) -> list[str]:
        """As lines for the file that keeps them. A program names each in a line `failed seed: …`."""
        seeds = re.findall(r"^failed seed: (.+)", self.read("log"), re.M) if self.verdict == "FAILED" else []
        return [f"{self.name} {it}" for it in dict.fromkeys(seeds)]


def complaint(test: ElementTree.Element) -> str:
    said = test.findtext("system-err") or test.findtext("system-out") or ""
    # A panic comes before its backtrace, and before the hosts' logs.
    panic = re.search(r"^thread .* panicked at", said, re.M)
    return "\n".join(said[panic.start() :].splitlines()[:LINES_OF_A_TEST]) if panic else said


def tail(text: str, count: int) -> list[str]:
    return [f"    {line[:LONGEST_LINE]}" for line in text.rstrip().splitlines()[-count:]]


def slowest_tests(results: Sequence[Result]) -> Iterator[str]:
    tests = [(float(test.get("time", 0)), it.name, test.get("name")) for it in results for test in it.tests()]
    if tests:
        yield "\n=== the slowest tests"
    for took_s, stage, name in sorted(tests, reverse=True)[:SLOWEST_TESTS]:
        yield f"{took_s:5.0f} s  {stage:<10} {name}"


def failure(result: Result) -> Iterator[str]:
    yield f"\n=== {result.name} {result.verdict}. Its whole log is {result.folder / 'log'}"
    failed = result.failed_tests()
    for test in failed[:FAILED_TESTS_SHOWN]:
        yield f"--- {test.get('name')}"
        yield from tail(complaint(test), LINES_OF_A_TEST)
    yield "--- the end of the log"
    yield from tail(result.read("log"), len(failed) + 5 if failed else LINES_OF_A_LOG)


def summary(results: Sequence[Result], took_s: float) -> Iterator[str]:
    yield f"\n=== summary\n{'stage':<14} {'':<8} {'cores':>5} {'began':>8} {'took':>8}"
    for it in results:
        times = f"{it.cores:>5} {it.began_s:>6.0f} s {it.took_s:>6.0f} s" if it.cores else ""
        yield f"{it.name:<14} {it.verdict:<8} {times}".rstrip()
        yield from re.findall(r"^ +Summary \[.*", it.read("log"), re.M)
        yield from (f"    {line}" for line in it.read("skipped").splitlines())
    bad = [it.name for it in results if it.verdict != "ok"]
    outcome = f"These stages did not pass: {' '.join(bad)}." if bad else "Every stage passed."
    yield f"\n{outcome} The run took {int(took_s) // 60} min {int(took_s) % 60} s."


def last_words(result: Result, command: str, room: int) -> str:
    """How to repeat a failure, and as much of its evidence as there is `room` for."""
    head = "".join(f"failed seed: {it}\n" for it in result.failed_seeds()[:2])
    head = f"=== {result.name} FAILED. Repeat it with: {command} {result.name}\n{head}"
    room = max(0, room - len(head))
    log, tests = result.read("log"), result.failed_tests()[:3]
    if tests:
        said = "\n".join(squeezed(f"{it.get('name')}: {complaint(it)}")[: room // len(tests)] for it in tests)
    elif found := EVIDENCE.search(log):
        said = squeezed(log[found.start() :])
    else:
        said = squeezed(log)
        said = said[max(0, len(said) - room) :]
    return head + said[:room]


def squeezed(text: str) -> str:
    """Without indents, blank lines and rulers."""
    return re.sub(r"([-=_─])\1{3,}", r"\1\1\1", "\n".join(filter(None, map(str.strip, text.splitlines()))))


def closing_lines(results: Sequence[Result], took_s: float, command: str) -> Iterator[str]:
    yield from slowest_tests(results)
    for result in results:
        if result.verdict in ("FAILED", "STOPPED"):
            yield from failure(result)
    yield from summary(results, took_s)
    failed = [it for it in results if it.verdict == "FAILED"]
    yield from (last_words(it, command, LAST_WORDS_CHARS // len(failed)) for it in failed)
