#!/usr/bin/env python3
"""P596: "neither an even split nor an outage takes every host out". This came with that fix, and lasts for at most 12 s.

Two hosts of three lose the third, and then their power. The third has its lease and the bucket, and is the only host. Its `/healthz` stays 503
for some 9 s, so a balancer has no host. On 4f9b157d it gives 200, though it refuses machines' requests for as long.

Cause: `CutOff::on_round` in crates/core/node/src/standing/cut_off.rs believes in a larger group for FORGET_GROUP_AFTER.

CONTROL=1 has no partition before the loss of power.
"""

import contextlib
import os
import time

from rig import Fleet, now, until, verdict

with Fleet() as fleet:
    fleet.start(3)
    time.sleep(3)
    with contextlib.nullcontext() if os.environ.get("CONTROL") else fleet.cut([0], [1, 2]):
        time.sleep(10)
        fleet.kill(1, power_cut=True), fleet.kill(2, power_cut=True)
        began = now()
        until(lambda: fleet.exchange(0, "GET", "/healthz").status == 200, 40)
        verdict(now() - began < 5, f"no host was healthy for {now() - began:.1f} s")
