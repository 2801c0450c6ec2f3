"""Keeps init from the second processor for some seconds, in which the guest can sync but cannot park."""

import os
import time

[holder] = [it for it in map(int, os.listdir("/proc/1/task")) if os.sched_getaffinity(it) == {1}]
os.sched_setaffinity(holder, {0})
if os.fork() == 0:
    os.setsid()
    os.closerange(0, 3)
    time.sleep(5)
    os.sched_setaffinity(holder, {1})
