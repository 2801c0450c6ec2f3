#!/usr/bin/env python3
"""docs/guide/working-in-a-machine.md, of `roost exec`: "input, output, Ctrl-C and the exit code all pass".

A script puts the time before each of its lines, with the common `exec > >(filter)`. Over `roost ssh`, as in a local pipe, all its lines
come. `roost exec` prints the first few, exits with 0 and says nothing. `Command::copy` (crates/guest/agent/src/commands/mod.rs) throws
away whatever comes over 250 ms after the shell's exit, even while that is still flowing. Only docs/reference/e2b.md hints at it.
A warning counts as held. With CONTROL=1 the filter is behind a plain pipe.
"""

import os

from rig import Fleet, given, verdict

FILTER = 'while read line; do echo "$(date +%T) $line"; done'
SCRIPT = f"seq 40 | {FILTER}" if os.environ.get("CONTROL") else f"exec > >({FILTER}); seq 40"
with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "no machine")
    given(len(fleet.cli("ssh", "m", "--", SCRIPT).stdout.splitlines()) == 40, "SSH does not give all the lines")
    ran = fleet.sh("m", SCRIPT)
    count = len(ran.stdout.splitlines())
    verdict(
        count == 40 or ran.stderr != "",
        f"exec printed {count} of 40 lines, exited with {ran.returncode} and said {ran.stderr!r}",
    )
