"""Lets init do the sync that a sleep needs, and then holds it still for as long as /tmp/held exists."""

import ctypes
import os
import time

SYSCALL, DETACH, SEIZE, INTERRUPT = 24, 17, 0x4206, 0x4207
ALL_THREADS, SYNC = 0x40000000, "162"
ptrace = ctypes.CDLL(None).ptrace
threads = map(int, os.listdir("/proc/1/task"))
assert not any(ptrace(it, thread, 0, 0) for thread in threads for it in (SEIZE, INTERRUPT))
open("/tmp/held", "w")

# Each thread stops at every system call. Once one has come to `sync`, it alone is let go on.
while True:
    thread, _ = os.waitpid(-1, ALL_THREADS)
    if open(f"/proc/1/task/{thread}/syscall").read().split()[0] == SYNC:
        break
    ptrace(SYSCALL, thread, 0, 0)
ptrace(DETACH, thread, 0, 0)

while os.path.exists("/tmp/held"):
    time.sleep(0.1)
