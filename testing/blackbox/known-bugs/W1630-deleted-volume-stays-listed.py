#!/usr/bin/env python3
"""`converge`: once the faults are over, every host lists what the bucket has.

In this seed of the simulator, a host still lists a deleted volume two minutes after the last fault.
A change to the core can change what the seed does. It needs the simulator that `scripts/test build` makes.
"""

import os
import subprocess
from pathlib import Path

simulator = Path(os.environ.get("CARGO_TARGET_DIR", "target")) / "debug/roost-sim"
done = subprocess.run([simulator, "--seed", "234824156539845"], capture_output=True, text=True)
stale = [line for line in done.stdout.splitlines() if "converge broken" in line]
otherwise = "not set up: the seed failed otherwise" if done.returncode else "held: the lists are right"
print(f"BROKEN: {stale[0]}" if stale else otherwise)
