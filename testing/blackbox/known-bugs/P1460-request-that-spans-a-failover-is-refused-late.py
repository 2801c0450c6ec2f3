#!/usr/bin/env python3
"""`answer-in-time`: a request is served or refused within 10 s.

In this seed of the simulator, a request waits out its owner's lease and then a wake, and is refused after 12.6 s.
A change to the core can change what the seed does. It needs the simulator that `scripts/test build` makes.
"""

import os
import subprocess
from pathlib import Path

simulator = Path(os.environ.get("CARGO_TARGET_DIR", "target")) / "debug/roost-sim"
done = subprocess.run([simulator, "--seed", "93331581066933"], capture_output=True, text=True)
late = [line for line in done.stdout.splitlines() if "answer-in-time broken" in line]
print(f"BROKEN: {late[0]}" if late else "not set up: the seed failed otherwise" if done.returncode else "held: in time")
