"""Runs the simulator's seeds that testing/failed-seeds.txt keeps under an open bug's id."""

import subprocess
from pathlib import Path

from rig import given, verdict

ROOT = Path(__file__).resolve().parents[4]
SIMULATOR = ROOT / "target/debug/roost-sim"


def run_seeds_of(bug):
    kept = [line.split() for line in (ROOT / "testing/failed-seeds.txt").read_text().splitlines()]
    seeds = [words[1:] for words in kept if words[:1] == [bug]]
    given(seeds and SIMULATOR.exists(), "it needs a seed, and `scripts/test build`")
    runs = [subprocess.run([SIMULATOR, *it], capture_output=True, text=True, check=False) for it in seeds]
    verdict(not any(it.returncode for it in runs), " ".join(it.stdout.partition("\n")[0] for it in runs))
