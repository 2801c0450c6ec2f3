#!/usr/bin/env python3
"""A `RUN` that removes its own `WORKDIR`, as one that tidies up after compiling does, exits with 0 and still fails the build.

Docker builds this Dockerfile, and docs/reference/images.md lists no such difference. The error is "there is no directory /build to start in".

Cause: `Build::act` in crates/vm/image/src/build/machine.rs runs `settle` after the step. `Agent::call` in build/agent.rs names no `cwd`,
so Roost's own command starts in the step's directory, which is gone.

CONTROL=1 removes only what the directory holds.
"""

import os

from rig import Fleet, given, verdict

with Fleet(linux=True) as fleet:
    fleet.start(1)
    removed = "/build/*" if os.environ.get("CONTROL") else "/build"
    text = (
        f"FROM base\nWORKDIR /build\nRUN echo made >tool && cp tool /opt/ && cd / && rm -rf {removed}\nWORKDIR /opt\n"
    )
    made = fleet.cli("image", "build", "app", "-f", "-", fleet.dir, input=text, timeout=300)
    given("[2/3]" in made.stderr, made.stderr)
    verdict(made.returncode == 0, f"the build exited with {made.returncode}: {made.stderr.splitlines()[-1]}")
