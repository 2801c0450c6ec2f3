"""Figures, each with the number of samples behind it, and the statistics that make them."""

import dataclasses
import itertools
import math
from collections.abc import Sequence

# With fewer, a p99 rests on under ten samples, and mostly shows where one hiccup fell.
P99_SAMPLES = 1000


def percentile(values: Sequence[float], percent: int) -> float | None:
    """The nearest rank, or None if there are too few values for it."""
    if len(values) < (P99_SAMPLES if percent == 99 else 1):
        return None
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def ratio(value: float | None, yardstick: float | None) -> float | None:
    return None if value is None or not yardstick else value / yardstick


def number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


@dataclasses.dataclass
class Figure:
    section: str
    name: str
    value: float | None
    unit: str
    samples: int
    # Whether the summary has it.
    is_main: bool
    # What stands for a value that is missing.
    otherwise: str

    def text(self, gap: str = " ") -> str:
        return self.otherwise if self.value is None else f"{number(self.value)}{gap}{self.unit}".strip()


class Report:
    """Prints figures as they come, and keeps them for the summary and the JSON."""

    def __init__(self) -> None:
        self.about: list[str] = []
        self.figures: list[Figure] = []
        # Wrong answers, and whatever else voids the run.
        self.faults: list[str] = []
        self.section = ""

    def say(self, line: str) -> None:
        self.about.append(line)
        print(line, flush=True)

    def begin(self, section: str) -> None:
        self.section = section
        print(f"\n{section}", flush=True)

    def add(
        self, name: str, value: float | None, unit: str, samples: int, main: bool = False, otherwise: str = "too few"
    ) -> None:
        self.figures.append(Figure(self.section, name, value, unit, samples, main, otherwise))
        print(f"  {name:42}{self.figures[-1].text():50} n={samples}", flush=True)

    def spread(self, name: str, values: Sequence[float], unit: str = "ms", main: Sequence[int] = ()) -> None:
        """Adds p50, p90 and p99. The summary gets the percentiles in `main`, with p90 for a p99 that is refused."""
        if 99 in main and len(values) < P99_SAMPLES:
            main = [90 if percent == 99 else percent for percent in main]
        for percent in 50, 90, 99:
            title, value = f"{name} p{percent}".strip(), percentile(values, percent)
            self.figures.append(Figure(self.section, title, value, unit, len(values), percent in main, "too few"))
        cells = (f"{it.name[-3:]} {it.text():12}" for it in self.figures[-3:])
        print(f"  {name or 'all':42}{' '.join(cells)} n={len(values)}", flush=True)

    def compare(self, name: str, values: Sequence[float], yardstick: Sequence[float], percent: int = 50) -> None:
        times = ratio(percentile(values, percent), percentile(yardstick, percent))
        self.add(f"{name} p{percent}", times, "x", min(len(values), len(yardstick)), main=times is not None)

    def summary(self) -> str:
        """A line for each section. The number of samples follows in brackets, wherever it changes."""
        lines = []
        for section, figures in itertools.groupby((it for it in self.figures if it.is_main), lambda it: it.section):
            parts = []
            for samples, alike in itertools.groupby(figures, lambda it: it.samples):
                cells = [f"{it.name} {it.text('')}" for it in alike]
                parts.append(f"{', '.join(cells)} [{samples}]")
            lines.append(f"{section}: {'; '.join(parts)}")
        return "\n".join(lines)

    def as_json(self) -> dict[str, object]:
        figures = {
            f"{it.section}: {it.name}": {"value": it.value, "unit": it.unit, "samples": it.samples} for it in self.figures
        }
        return {"about": self.about, "faults": self.faults, "figures": figures}
