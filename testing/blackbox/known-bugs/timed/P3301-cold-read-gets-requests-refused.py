"""`x-backlog`: requests that only wait are all let in, also while another process reads a cold disk."""

import time

from rig import Fleet, given, in_parallel, verdict
from setups import MACHINE, TRIGGER, ask, in_background, linux_server, run, step

# Each page differs from the others, and does not compress.
FILL = """python3 -c '
import os, sys
noise = os.urandom(4090)
sys.stdout.buffer.writelines(b"%06d" % page + noise for page in range(75_000))' >/large"""

with Fleet(linux=True) as fleet:
    linux_server(fleet)
    filled = run(fleet, f"{FILL} && sync && echo 1 >/proc/sys/vm/drop_caches", user="root", timeout_s=0)
    given(filled["exit_code"] == 0, f"no file: {filled}")
    step(fleet, "POST", f"{MACHINE}/suspend")
    fleet.terminate(0)
    fleet.kill("bucket")
    fleet.bucket_flags = (*fleet.bucket_flags, "--max-mib-s", "8")
    fleet.start_bucket()
    given(fleet.start_host(1), "the host with an empty cache did not start")
    step(fleet, "GET", "/", to="m")
    # The server's own memory comes from the bucket now, so that later it needs none.
    in_parallel(lambda _: ask(fleet, "/wait/800"), range(100), 25)
    run(fleet, "cat /large >/dev/null" if TRIGGER else "true", detach=True)
    time.sleep(5)
    for _ in range(20):
        step(fleet, "GET", "/", to="m")
    calls = []
    for _ in range(600):
        calls.append(in_background(ask, fleet, "/wait/800"))
        time.sleep(0.04)
    refused = [it.result() for it in calls if it.result().status == 503]
    slowest_s = max(it.result().seconds for it in calls)
    verdict(not refused, f"{len(refused)} of {len(calls)} requests were refused, and the slowest took {slowest_s:.1f} s")
