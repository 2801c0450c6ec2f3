"""Replays a seed of the simulator that `scripts/test build` makes. A change to the core can change what a seed does."""

import os
import subprocess
from pathlib import Path


def replay(seed: int, promise: str) -> None:
    """Prints whether `seed` breaks `promise`, as a test of a known bug does."""
    simulator = Path(os.environ.get("CARGO_TARGET_DIR", "target")) / "debug/roost-sim"
    done = subprocess.run([simulator, "--seed", str(seed)], capture_output=True, text=True)
    broken = [line for line in done.stdout.splitlines() if f"{promise} broken" in line]
    otherwise = "not set up: the seed failed otherwise" if done.returncode else "held: the seed passed"
    print(f"BROKEN: {broken[0]}" if broken else otherwise)
