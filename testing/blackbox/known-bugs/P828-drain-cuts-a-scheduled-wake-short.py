#!/usr/bin/env python3
"""`schedule`, and docs/reference/linux-machines.md: after a scheduled wake a machine "stays awake for its idle timeout", and
"the schedule holds through drains, restarts and the loss of a host".

A machine is woken on schedule, with an idle timeout that is long enough for its job. Its host is drained after a quarter of the
period (at most 65 s). The machine is left asleep on its next host until the next period, and nobody calls it meanwhile. So a nightly
job of ten minutes is frozen for a day by any drain, SIGTERM or SIGUSR2 that comes after its first 62 s.

Cause: `note_sleep` in crates/core/node/src/machine/schedule.rs counts an alarm as kept after `Schedule::stay` alone, and
`must_stay_awake` in machine/owner/keep_running.rs knows nothing of alarms. With CONTROL=1 there is no drain.
"""

import os
import time

from rig import Fleet, given, now, until, verdict

PERIOD_S, IDLE_S = 40, 30
with Fleet(host_flags=("--spare-guests", "1", "--cache-mib", "200")) as fleet:
    fleet.start(2)
    made = fleet.insist(
        "POST", "/v1/machines", {"name": "m", "wake_every_s": PERIOD_S, "idle_timeout_ms": IDLE_S * 1000}
    )
    given(made.status == 201, f"create: {made}")

    def is_running():
        return fleet.insist("GET", "/v1/machines/m").json["state"] == "running"

    given(until(is_running, PERIOD_S + 5), "it was not woken")
    woken = last_awake = now()
    time.sleep(PERIOD_S / 4 + 1)
    given(is_running(), "it slept before the drain")
    last_awake = now()
    if not os.environ.get("CONTROL"):
        given(fleet.insist("POST", f"/v1/hosts/h{fleet.owner('m')}/drain").status == 202, "drain")
    while now() < woken + IDLE_S + 2:
        last_awake = now() if is_running() else last_awake
        time.sleep(0.2)
    verdict(
        last_awake - woken > IDLE_S - 3,
        f"with an idle timeout of {IDLE_S} s, its scheduled wake lasted {last_awake - woken:.0f} s",
    )
