#!/usr/bin/env python3
"""`keep-awake`, `linux-service`, and docs/reference/api.md: an `idle_timeout_ms` of 0 keeps a machine awake "for ever". docs/guide/e2b.md: a
running machine with no idle timeout "is woken again by its next host, after a drain, a restart or a crash". (The rest of P11.)

Two such machines run a service. The QEMU of one is killed, as by the OOM killer. The host of the other is killed just after a request
has woken it. Both stay asleep, and their services stand still until somebody calls.

Cause: crates/core/node/src/machine/owner/keep_running.rs. Only a new owner acts on the mark, and after a request's wake that is written
1 to 4 s later. With CONTROL=1 the host is killed 6 s after the wake, and no QEMU alone, and both run again.
"""

import os
import signal
import time
from pathlib import Path

from rig import Fleet, descendants, given, send_signal, until, verdict

CONTROL = os.environ.get("CONTROL")
with Fleet(linux=True) as fleet:
    fleet.start(1)

    def state(name):
        return fleet.insist("GET", f"/v1/machines/{name}").json["state"]

    def make(name):
        settings = {
            "name": name,
            "image": "base",
            "idle_timeout_ms": 0,
            "service": "while sleep 1; do date >> /tmp/log; done",
        }
        given(
            fleet.insist("POST", "/v1/machines", settings).status == 201 and fleet.sh(name, "true").returncode == 0,
            "no machine",
        )

    make("guest")
    time.sleep(6)
    if not CONTROL:
        guests = [pid for pid in descendants(fleet.processes[0].pid) if "qemu" in Path(f"/proc/{pid}/comm").read_text()]
        given(guests, "no QEMU was found")
        send_signal(guests, signal.SIGKILL)
        time.sleep(3)
    until(lambda: state("guest") == "running", 40, 1)
    first = state("guest")

    make("host")
    given(
        fleet.insist("POST", "/v1/machines/host/suspend").status == 200 and fleet.sh("host", "true").returncode == 0,
        "no wake",
    )
    time.sleep(6 if CONTROL else 0)
    fleet.kill(0)
    given(fleet.start_host(1), "no second host")
    until(lambda: state("host") == "running", 50, 1)
    verdict(
        first == state("host") == "running",
        f"40 s after its guest's crash one machine is {first}, and 50 s after its host's the other is {state('host')}",
    )
