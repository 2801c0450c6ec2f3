#!/usr/bin/env python3
"""`linux-reboot`: a healthy guest keeps even what it had not synced.

A guest shares its core with busy processes, and its reboot is refused. The load ends, and the guest works and writes
files. The load returns, and the next reboot drops those files after 5 s. CONTROL=1 leaves out the first reboot.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *

FILES, BUSY_PROCESSES = 300, 300


def write_files(folder):
    script = f"sync; mkdir {folder}; for i in $(seq {FILES}); do echo ok > {folder}/$i; done"
    given(fleet.sh("m", script).returncode == 0, "no files")


@contextlib.contextmanager
def starved():
    for pid in descendants(fleet.processes[0].pid):
        with contextlib.suppress(OSError):
            if "qemu" in Path(f"/proc/{pid}/comm").read_text():
                for thread in os.listdir(f"/proc/{pid}/task"):
                    os.sched_setaffinity(int(thread), {shared_core})
    send_signal(busy, signal.SIGCONT)
    yield
    send_signal(busy, signal.SIGSTOP)


with Fleet(linux=True) as fleet:
    *own_cores, shared_core = sorted(os.sched_getaffinity(0))
    given(own_cores, "it needs two cores")
    os.sched_setaffinity(0, own_cores)
    loop = ["taskset", "-c", str(shared_core), "sh", "-c", "kill -STOP $$; while :; do :; done"]
    busy = [subprocess.Popen(loop).pid for _ in range(BUSY_PROCESSES)]
    fleet.start(1)
    made = fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base", "idle_timeout_ms": 0})
    given(made.status == 201, "no machine")
    write_files("first")
    if not os.environ.get("CONTROL"):
        with starved():
            refusal = fleet.call("POST", "/v1/machines/m/reboot")
        given(refusal.status == 503, f"the first reboot got {refusal}")
    fleet.sh("m", "timeout 4 sh -c 'while :; do :; done'")
    write_files("second")
    with starved():
        first_try = fleet.call("POST", "/v1/machines/m/reboot")
    reboot = fleet.insist("POST", "/v1/machines/m/reboot") if first_try.retryable else first_try
    given(reboot.status == 200, f"the reboot got {reboot}")
    kept = int(fleet.sh("m", "cat second/* 2>/dev/null | grep -c ok").stdout)
    verdict(kept == FILES, f"{kept} of {FILES} files are left after a reboot whose first try got {first_try.status} in {first_try.seconds:.0f} s")
