"""Lets an init that is being held read only what was sent 8 s before, and prints how far the clock falls."""

import ctypes
import os
import socket
import time

PIDFD_GETFD = 438
links = {int(fd): os.readlink(f"/proc/1/fd/{fd}") for fd in os.listdir("/proc/1/fd")}
udp = [line.split() for line in open("/proc/net/udp")]
inode = next(line[9] for line in udp if line[1].endswith(":03FF"))
number = next(fd for fd, link in links.items() if link == f"socket:[{inode}]")
inits = socket.socket(fileno=ctypes.CDLL(None).syscall(PIDFD_GETFD, os.pidfd_open(1), number, 0))
time.sleep(3)
inits.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 0)
time.sleep(8)


def offset():
    """A stall between two of the readings would spoil it."""
    while True:
        before, wall, after = time.monotonic(), time.time(), time.monotonic()
        if after - before < 0.1:
            return wall - before


first = least = offset()
os.remove("/tmp/held")
for _ in range(300):
    least = min(least, offset())
    time.sleep(0.01)
print(first - least)
