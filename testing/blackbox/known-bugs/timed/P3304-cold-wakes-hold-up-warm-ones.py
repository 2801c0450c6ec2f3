"""`ride-out`, `warm-wake`: a warm wake needs no bucket, so cold wakes that wait for one do not hold it up."""

import os
import shutil
import time

from rig import Fleet, given, until, verdict
from setups import MACHINE, TRIGGER, ask, in_background, linux_server, step

COLD = [f"cold{it}" for it in range(12)]
ONE_CORE = ("taskset", "-c", str(max(os.sched_getaffinity(0))))


def use(name):
    step(fleet, "GET", "/", to=name, via=0)
    step(fleet, "POST", f"/v1/machines/{name}/suspend", via=0)


with Fleet(linux=True, host_flags=("--accel", "tcg", "--ride-out-s", "35", "--cache-mib", "1000")) as fleet:
    linux_server(fleet, idle_timeout_ms=60_000, pause=False)
    use("m")
    for name in COLD:
        step(fleet, "POST", f"{MACHINE}/fork", {"name": name})
        use(name)
    fleet.terminate(0)
    shutil.rmtree(fleet.dir / "cache-0")
    given(fleet.start_host(0, prefix=ONE_CORE), "the host did not start again")
    given(until(lambda: step(fleet, "GET", "/v1/hosts").json["hosts"][0]["machines"] > len(COLD), 60), "machines lack")
    # After a boot, this machine's pages are all in the cache, and it shares no memory with its forks.
    step(fleet, "POST", f"{MACHINE}/reboot?force=true", timeout=120)
    for _ in range(3):
        use("m")
    given(fleet.start_host(1, "--slots", 1), "the witness did not start")
    time.sleep(8)
    with fleet.frozen("bucket"):
        warm = in_background(lambda: time.sleep(5) or ask(fleet, "/", via=0))
        for name in COLD if TRIGGER else []:
            in_background(ask, fleet, "/", name, via=0)
            time.sleep(1)
        verdict(warm.result().status == 200, f"the warm wake got {warm.result()}")
