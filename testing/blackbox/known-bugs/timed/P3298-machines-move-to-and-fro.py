"""`fair-share`: machines that a host sheds for lack of CPU are not handed back to it while that lasts."""

import os
import subprocess

from rig import Fleet, given, in_parallel, until, verdict
from setups import MACHINE, TRIGGER, step

TICKER = "python3 -c 'import time\nwhile True: time.sleep(0.1); sum(range(5000))'"
first, *others = map(str, sorted(os.sched_getaffinity(0)))
paths = {f"f{it}": [] for it in range(14)}


def fork(name):
    step(fleet, "POST", f"{MACHINE}/fork", {"name": name})
    step(fleet, "POST", f"/v1/machines/{name}/wake")


def has_one_moved_four_times():
    for it in step(fleet, "GET", "/v1/machines", via=1).json["machines"]:
        if it["name"] in paths and it["host"] not in [None, *paths[it["name"]][-1:]]:
            paths[it["name"]].append(it["host"])
    return any(len(it) > 4 for it in paths.values())


with Fleet(linux=True, host_flags=("--accel", "tcg", "--cache-mib", "600")) as fleet:
    for host, cores in enumerate([first, ",".join(others)]):
        given(fleet.start_host(host, prefix=("taskset", "-c", cores)), "a host did not start")
    step(fleet, "POST", "/v1/machines", {"name": "m", "image": "base", "idle_timeout_ms": 0, "service": TICKER})
    given(until(lambda: fleet.sh("m", "sleep 5").returncode == 0, 120), "no command ran")
    step(fleet, "POST", f"{MACHINE}/suspend")
    in_parallel(fork, paths, 2)
    step(fleet, "DELETE", MACHINE)
    for _ in range(3 if TRIGGER else 0):
        subprocess.Popen(["taskset", "-c", first, "sha256sum", "/dev/zero"])
    is_restless = until(has_one_moved_four_times, 240, 0.5)
    verdict(not is_restless, f"one machine was on {max(paths.values(), key=len)}")
