"""A host that is offered five times the creates that it can make still makes half of its best."""

import json
import subprocess
import tempfile
from pathlib import Path

from rig import ROOST, given, verdict

BENCH = Path(__file__).resolve().parents[4] / "scripts/bench"

with tempfile.NamedTemporaryFile() as figures:
    given(subprocess.run([BENCH, "flood", "--binary", ROOST, "--json", figures.name]).returncode == 0, "the load failed")
    share = json.load(figures)["figures"]["a flood of creates: made over the best"]["value"]
verdict(share >= 50, f"it made {share:.0f}% of its best")
