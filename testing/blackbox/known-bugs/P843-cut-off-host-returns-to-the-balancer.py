#!/usr/bin/env python3
"""`health`, P596: `/healthz` is 503 while a host is "cut off from most of the fleet". That fix is incomplete; 4f9b157d gives 200 throughout.

One host of three is cut off, gives 503, and hands its machines over. The others then fill their last slots. 12 s later the host,
which is still cut off and has no machine, gives 200 again, and fails every request that a balancer sends it.

Cause: `is_cut_off` is the decision to resign, which needs a group with room. A full group is not published (`RollCaller::round` in
crates/core/node/src/standing/driver.rs), and one with too little room is ignored (`read_lease`), so it is forgotten after FORGET_GROUP_AFTER.

CONTROL=1 leaves one slot free.
"""

import collections
import os
import time

from rig import Fleet, given, in_parallel, until, verdict

with Fleet(host_flags=("--slots", "6")) as fleet:
    fleet.start(3)
    time.sleep(2)
    names = [f"m{n}" for n in range(11 if os.environ.get("CONTROL") else 12)]
    for name in names:
        given(fleet.insist("POST", "/v1/machines", {"name": name}).status == 201, "create")

    def health():
        return fleet.exchange(0, "GET", "/healthz").status

    with fleet.cut([0], [1, 2]):
        given(until(lambda: health() == 503, 20), "it never found itself cut off")
        given(
            all(fleet.insist("POST", "/count", to=name, via=1).status == 200 for name in names), "the others serve all"
        )
        time.sleep(20)
        status = health()
        answers = collections.Counter(
            in_parallel(lambda name: fleet.call("POST", "/count", to=name, via=0).status, names)
        )
    verdict(
        status == 503,
        f"the host that is cut off gives {status} at /healthz, and requests through it get {dict(answers)}",
    )
