#!/usr/bin/env python3
"""`paused` ("The process never outlives the machine's ownership or its epoch. It ends before the machine is moved, restored,
rebooted, deleted") and `suspend-sleeps`.

A host restarts in place while a client is attached to a command in one of its Linux machines. That holds the restart up, so another
that is in use moves to the other host, as the guide says. That one is then deleted. Its old QEMU, with all of the guest's memory,
lives on at the first host for another minute. It is in no count of paused guests, so `--paused-mib` does not bound it, and it cannot be evicted.

Cause: `Vm::keep_for_next_binary` in crates/vm/qemu/src/vm/passing_on.rs keeps every captured guest, even one whose machine has gone
to a taker, and `QemuDriver::inherit` ends those that nobody adopts only after KEEP_INHERITED_FOR. With CONTROL=1 the host is drained.
"""

import os
import shutil
import signal
import threading
import time
from pathlib import Path

from rig import ROOST, Fleet, descendants, given, now, until, verdict

with Fleet(linux=True, host_flags=("--cache-mib", "600")) as fleet:
    installed = fleet.dir / "roost"
    installed.symlink_to(ROOST)
    given(fleet.start_host(0, prefix=("bash", "-c", 'shift; exec "$0" "$@"', installed)), "the host did not start")
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "create")
    fleet.sh("m", "timeout 4 sh -c 'while :; do :; done'")

    def ticks(pid):
        return sum(map(int, Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[11:13]))

    qemus = [
        pid for pid in descendants(fleet.processes[0].pid) if Path(f"/proc/{pid}/comm").read_text().startswith("qemu")
    ]
    guest = max(qemus, key=ticks)
    given(fleet.insist("POST", "/v1/machines", {"name": "other", "image": "base"}).status == 201, "create")
    given(fleet.sh("other", "true").returncode == 0, "a command")
    given(fleet.start_host(1), "the second host did not start")
    command = threading.Thread(target=lambda: fleet.sh("other", "sleep 10", via=1))
    command.start()
    time.sleep(2)
    if os.environ.get("CONTROL"):
        fleet.insist("POST", "/v1/hosts/h0/drain")
    else:
        shutil.copy(ROOST, fleet.dir / "new")
        os.replace(fleet.dir / "new", installed)
        fleet.processes[0].send_signal(signal.SIGUSR2)
    while command.is_alive():
        fleet.call("POST", "/v1/machines/m/wake", via=1)
        time.sleep(0.2)
    given(until(lambda: fleet.insist("GET", "/v1/machines/m").json["host"] == "h1", 20), "the machine did not move")
    given(until(lambda: fleet.exchange(0, "GET", "/healthz").status == 200, 30), "the first host is not healthy")
    given(fleet.insist("DELETE", "/v1/machines/m").status == 204, "delete")
    deleted = now()
    until(lambda: not Path(f"/proc/{guest}").exists(), 65)
    verdict(now() - deleted < 15, f"the guest's process outlived the delete of its machine by {now() - deleted:.0f} s")
