"""`drain`: a rolling restart of a busy fleet holds no more than 1% of its requests for over 2 s.

Small guests do not show it, so this runs the benchmark's peak load, on eight cores whatever it was given.
"""

import json
import os
import subprocess
import tempfile
from pathlib import Path

from rig import ROOST, given, verdict

BENCH = Path(__file__).resolve().parents[4] / "scripts/bench"
LOAD = "--parents 4 --heap-mb 16 --rate 46 --seconds 26 --faults roll --hurry --longest-s 10"

os.sched_setaffinity(0, range(min(8, os.cpu_count())))
with tempfile.NamedTemporaryFile() as results:
    given(subprocess.call([BENCH, "--binary", ROOST, *LOAD.split(), "--json", results.name]) == 0, "the load failed")
    figures = json.loads(Path(results.name).read_text())["figures"]
p99_ms = next((it["value"] for name, it in figures.items() if "roll" in name and name.endswith(": p99")), None)
given(p99_ms is not None, "the restart had too few requests for a p99")
verdict(p99_ms <= 2000, f"the p99 during the restart was {p99_ms:.0f} ms")
