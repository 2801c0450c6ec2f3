#!/usr/bin/env python3
"""In a template's `set_envs`, `$HOME` and `$USER` become nothing, and the build is ready. `PATH=$HOME/.local/bin:$PATH` gives
`/.local/bin`, and `CARGO_HOME=$HOME/.cargo` gives `/.cargo`. E2B expands a value in a shell in the build's sandbox (`evaluateValue` in its
commands/env.go, as root in the version that was read), where both are set. Any account's home is accepted here.

Cause: `into_step` in crates/server/host/src/api/e2b/template_builds.rs reads the value as a Dockerfile's word, and `Point::expand` in
crates/vm/image/src/build/stage.rs knows only ENV, ARG and PATH.

CONTROL=1 spells the home out.
"""

import os
import subprocess

from rig import PORT, TOKEN, Fleet, given, verdict

PROGRAM = """
import sys
from e2b import Sandbox, Template
Template.build(Template().from_base_image().set_envs({"CARGO_HOME": sys.argv[1] + "/.cargo"}), "app", cpu_count=1, memory_mb=256)
print(Sandbox.create("app").commands.run("printenv CARGO_HOME").stdout.strip())
"""

with Fleet(linux=True) as fleet:
    fleet.start(1)
    url = f"http://{fleet.ip(0)}:{PORT}"
    ran = subprocess.run(
        [".tools/venv/bin/python", "-B", "-c", PROGRAM, "/home/user" if os.environ.get("CONTROL") else "$HOME"],
        env={
            **os.environ,
            "E2B_API_KEY": TOKEN,
            "E2B_VALIDATE_API_KEY": "false",
            "E2B_API_URL": url,
            "E2B_SANDBOX_URL": url,
        },
        capture_output=True,
        text=True,
        timeout=300,
    )
    given(ran.returncode == 0, ran.stderr)
    verdict(
        ran.stdout.strip() in ("/root/.cargo", "/home/user/.cargo"), f"a sandbox's CARGO_HOME is {ran.stdout.strip()!r}"
    )
