#!/usr/bin/env python3
r"""`${BRANCH//\//-}`, the usual way to make a branch's name fit for a file, puts rubbish in the image, and the build is ready.
So does a pattern that comes from a variable with a slash in it.

Cause: `edit` in crates/vm/image/src/dockerfile/words.rs splits the operand at its first slash after escapes and variables have been expanded. The
pattern is then empty, and `replacen` puts the rest between all characters.

CONTROL=1 has a dot for each slash.
"""

import os

from rig import Fleet, given, verdict

with Fleet(linux=True) as fleet:
    fleet.start(1)
    s = "." if os.environ.get("CONTROL") else "/"
    text = f"FROM base\nARG BRANCH=fix{s}login OLD={s}usr DIR={s}usr{s}lib\nENV SLUG=${{BRANCH//\\{s}/-}} REST=${{DIR/$OLD/opt}}\n"
    built = fleet.cli("image", "build", "app", "-f", "-", input=text)
    given(built.returncode == 0, built.stderr)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "app"}).status == 201, "create")
    has, right = fleet.sh("m", "printenv SLUG REST").stdout.split(), ["fix-login", f"opt{s}lib"]
    verdict(has == right, f"the image's variables are {has}, and should be {right}")
