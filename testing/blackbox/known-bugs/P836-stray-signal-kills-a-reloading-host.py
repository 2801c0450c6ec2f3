#!/usr/bin/env python3
"""docs/guide/running-a-fleet.md: "Only SIGTERM and SIGINT stop a host. It ignores SIGHUP and SIGUSR1", and SIGUSR2 unless its binary is new.

For some milliseconds of a restart in place, SIGHUP or a second SIGUSR2 kills the host with its kept guests. Nothing saved is lost, but
the host stays down. The moment is short, so this sends the signal again and again.

Cause: `exec` in `Binary::run` (crates/server/host/src/process/in_place.rs) resets caught signals to their defaults, and they are
not blocked until the new binary reaches `Signals::catch`. With CONTROL=1 the binary is not replaced.
"""

import os
import shutil
import signal
import time

from rig import ROOST, Fleet, given, now, verdict

with Fleet(host_flags=("--spare-guests", "1", "--cache-mib", "200")) as fleet:
    installed = fleet.dir / "roost"
    installed.symlink_to(ROOST)
    given(fleet.start_host(0, prefix=("bash", "-c", 'shift; exec "$0" "$@"', installed)), "the host did not start")
    if not os.environ.get("CONTROL"):
        shutil.copy(ROOST, fleet.dir / "new")
        os.replace(fleet.dir / "new", installed)
    host, began = fleet.processes[0], now()
    host.send_signal(signal.SIGUSR2)
    while now() - began < 4 and host.poll() is None:
        host.send_signal(signal.SIGHUP)
        time.sleep(0.001)
    verdict(
        host.poll() is None, "the host runs" if host.poll() is None else f"the host ended with status {host.poll()}"
    )
