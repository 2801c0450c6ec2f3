"""Lets an init that is being held read only what the host had sent it 8 s before.

The clock is first put back by argv[1] seconds. This prints how far it then fell at most, and how
far behind it was left.
"""

import ctypes
import os
import socket
import sys
import time

PIDFD_GETFD = 438
links = {int(fd): os.readlink(f"/proc/1/fd/{fd}") for fd in os.listdir("/proc/1/fd")}
udp = [line.split() for line in open("/proc/net/udp")]
inode = next(line[9] for line in udp if line[1].endswith(":03FF"))
number = next(fd for fd, link in links.items() if link == f"socket:[{inode}]")
inits = socket.socket(fileno=ctypes.CDLL(None).syscall(PIDFD_GETFD, os.pidfd_open(1), number, 0))
time.sleep(3)
room = inits.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
inits.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 0)
time.sleep(8)


def offset():
    """A stall between two of the readings would spoil it."""
    while True:
        before, wall, after = time.monotonic(), time.time(), time.monotonic()
        if after - before < 0.1:
            return wall - before


right = offset()
time.clock_settime(time.CLOCK_REALTIME, time.time() - int(sys.argv[1]))
first = least = offset()
os.remove("/tmp/held")
released = time.monotonic()
while (waited := time.monotonic() - released) < 4 or waited < 30 and offset() < right - 4:
    least = min(least, offset())
    time.sleep(0.01)
inits.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, room)
print(first - least, right - offset())
