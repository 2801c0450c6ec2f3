#!/usr/bin/env python3
"""`Template.build` works. This came with the fix of L564.

Four workers each build the same template under the same name, as parallel jobs do that build it if it is missing. Some get a
BuildException. On 4f9b157d all four are ready. Here the last to begin has no step that takes time, only so that it surely ends first:
with SAME=1 all four recipes are identical, and the order of their ends is left to chance.

Cause: `use_bid` in crates/vm/image/src/service/naming.rs fails every build that was ordered before the one that ends first. The name
would be as safe if such a build ended as ready, and counted as replaced at once.

CONTROL=1 builds them one after another.
"""

import os
import subprocess

from rig import PORT, TOKEN, Fleet, given, verdict

PROGRAM = """
import os, sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from e2b import *
CONTROL, context = os.environ.get("CONTROL"), Path(sys.argv[1])
new = lambda: Template(file_context_path=context)
def build(template, name, **options):
    try:
        return Template.build(template, name, cpu_count=1, memory_mb=256, **options) and "ready"
    except BuildException as error:
        return str(error)
import time
def job(number):
    is_same = os.environ.get("SAME")
    time.sleep(0 if is_same else number / 2)
    return build(new().from_base_image().run_cmd("true" if is_same or number == 3 else "sleep 8"), "app")
with ThreadPoolExecutor(1 if CONTROL else 4) as pool:
    print(*pool.map(job, range(4)), sep=chr(10))
"""

with Fleet(linux=True, host_flags=("--cache-mib", "400")) as fleet:
    fleet.start(1)
    (context := fleet.dir / "context").mkdir()
    url = f"http://{fleet.ip(0)}:{PORT}"
    ran = subprocess.run(
        [".tools/venv/bin/python", "-B", "-c", PROGRAM, context],
        capture_output=True,
        text=True,
        timeout=300,
        env={
            **os.environ,
            "E2B_API_KEY": TOKEN,
            "E2B_VALIDATE_API_KEY": "false",
            "E2B_API_URL": url,
            "E2B_SANDBOX_URL": url,
        },
    )
    given(ran.returncode == 0, ran.stderr)
    said = ran.stdout.splitlines()
    verdict(said == ["ready"] * 4, f"four builds of one name ended with {said}")
