"""Connections that send nothing should not keep the admin port from answering.

The time counts from before the first of them, so a busy computer only makes it longer, and cannot hide the bug.
"""

import socket

from rig import Fleet, given, now, verdict
from setups import TRIGGER

with Fleet() as fleet:
    admin = (fleet.ip(0), 9090)
    given(fleet.start_host(0, "--admin-listen", f"{admin[0]}:{admin[1]}"), "the host did not start")
    began = now()
    silent = [socket.create_connection(admin) for _ in range(20 if TRIGGER else 0)]
    check = socket.create_connection(admin)
    check.sendall(b"GET /healthz HTTP/1.0\r\n\r\n")
    given(check.recv(100).startswith(b"HTTP/"), "the check got no answer")
    took_s = now() - began
    verdict(took_s < 8, f"behind {len(silent)} silent connections, /healthz took {took_s:.1f} s")
