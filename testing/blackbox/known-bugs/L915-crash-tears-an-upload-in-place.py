#!/usr/bin/env python3
"""An upload should replace a file whole or not at all. A file with two names is neither old nor new after a crash in mid-copy.

Cause: `copy_in_place` in crates/guest/agent/src/files/staging.rs overwrites the inode, which the file must keep.
"""

from rig import Fleet, given, in_parallel, until, verdict

OLD_BYTES, NEW_BYTES = 33 << 20, 32 << 20
# It has real-time priority, so the agent cannot run on while it has anything to do.
STOP_AGENT = f"""
import os, signal, time
file = os.open("/volume/file", os.O_CREAT | os.O_RDWR)
os.truncate(file, {OLD_BYTES}), os.link("/volume/file", "/volume/other"), os.sync()
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
open("/run/ready", "w").close()
while os.pread(file, 1, 0) != b"n": time.sleep(0.005)
os.kill(os.getppid(), signal.SIGSTOP), os.fsync(file)
print("stopped the agent", file=open("/dev/console", "w"), flush=True)
"""

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/volumes", {"name": "v", "size_mib": 256}).status == 201, "volume")
    given(fleet.cli("create", "m", "--image", "base", "--volume", "v").returncode == 0, "create")
    fleet.cli("exec", "m", "-u", "root", "--detach", "--", "python3", "-c", STOP_AGENT)
    given(fleet.sh("m", "until [ -e /run/ready ]; do sleep 0.2; done").returncode == 0, "no file")
    (fleet.dir / "new").write_bytes(b"n" * NEW_BYTES)

    def upload():
        return fleet.cli("cp", "--retry-s", "0", fleet.dir / "new", "m:/volume/file", timeout=400).returncode != 0

    def crash():
        is_stopped = until(lambda: "stopped the agent" in fleet.cli("logs", "m").stdout, 300, every=0.5)
        return is_stopped and fleet.cli("reboot", "m", "--force").returncode == 0

    given(all(in_parallel(lambda step: step(), [upload, crash])), "no crash during the upload")
    counts = fleet.sh("m", "wc -c </volume/other; tr -dc n </volume/other | wc -c")
    given(counts.returncode == 0, counts.stderr)
    size, new = map(int, counts.stdout.split())
    verdict((size, new) in [(OLD_BYTES, 0), (NEW_BYTES, NEW_BYTES)], f"{new} of the file's {size} bytes are new")
