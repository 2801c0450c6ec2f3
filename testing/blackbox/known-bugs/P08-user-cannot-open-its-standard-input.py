#!/usr/bin/env python3
"""A command's user may open its own standard input by name, as scripts do. The pipe belongs to root."""
from rig import *

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "no machine")
    given(fleet.sh("m", "cat", input="hello").stdout == "hello", "no input arrives at all")
    read = fleet.sh("m", "cat /dev/stdin", input="hello")
    verdict(read.stdout == "hello", f"`cat /dev/stdin` said {read.stdout + read.stderr!r}")
