#!/usr/bin/env python3
"""`--build-arg http_proxy=…` is dropped in silence, unless the Dockerfile declares it.

Docker's reference has "Predefined ARGs" that need no `ARG`: `HTTP_PROXY`, `HTTPS_PROXY`, `FTP_PROXY`, `NO_PROXY` and `ALL_PROXY`, in either case.
That is how any Dockerfile is built behind a proxy. docs/reference/images.md lists no such difference.

Cause: `parse` in crates/vm/image/src/dockerfile/mod.rs predefines only the platform's arguments.

CONTROL=1 declares the argument.
"""

import os

from rig import Fleet, given, verdict

with Fleet(linux=True) as fleet:
    fleet.start(1)
    text = (
        "FROM base\n" + ("ARG http_proxy\n" if os.environ.get("CONTROL") else "") + 'RUN echo "it has [$http_proxy]"\n'
    )
    made = fleet.cli(
        "image",
        "build",
        "app",
        "-f",
        "-",
        fleet.dir,
        "--build-arg",
        "http_proxy=http://127.0.0.1:3128",
        input=text,
        timeout=300,
    )
    said = [line for line in made.stderr.splitlines() if line.startswith("it has")]
    given(made.returncode == 0 and said, made.stderr)
    verdict("3128" in said[0], f"the step was given http_proxy, and says: {said[0]}")
