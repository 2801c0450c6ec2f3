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
open("/tmp/held", "w")

# The thread that answers the host stops at every system call.
while True:
    os.waitpid(server, ALL_THREADS)
    if open(f"/proc/1/task/{server}/syscall").read().split()[0] == CLOCK_SETTIME:
        break
    ptrace(SYSCALL, server, 0, 0)

while os.path.exists("/tmp/held"):
    time.sleep(0.1)
