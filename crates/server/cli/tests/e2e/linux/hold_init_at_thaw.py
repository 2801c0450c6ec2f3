"""Holds init still as it is about to set the clock after a thaw, for as long as /tmp/held exists."""

import ctypes
import os
import time

SYSCALL, SEIZE, INTERRUPT = 24, 0x4206, 0x4207
ALL_THREADS, CLOCK_SETTIME = 0x40000000, "227"
ptrace = ctypes.CDLL(None).ptrace
threads = map(int, os.listdir("/proc/1/task"))
[server] = [it for it in threads if os.sched_getparam(it).sched_priority == 99]
assert not any(ptrace(it, server, 0, 0) for it in (SEIZE, INTERRUPT))
# A sleep would freeze this program, and so init too.
open("/sys/fs/cgroup/cgroup.procs", "wb", buffering=0).write(b"0")
memory = open("/proc/1/mem", "rb", buffering=0)
open("/tmp/held", "w")

# The thread that answers the host stops at every system call.
while True:
    os.waitpid(server, ALL_THREADS)
    call = open(f"/proc/1/task/{server}/syscall").read().split()
    # A guest that is let run for another sync has its clock set too, but by little.
    if call[0] == CLOCK_SETTIME:
        seconds = int.from_bytes(os.pread(memory.fileno(), 8, int(call[2], 16)), "little")
        if seconds > time.time() + 2:
            break
    ptrace(SYSCALL, server, 0, 0)

while os.path.exists("/tmp/held"):
    time.sleep(0.1)
