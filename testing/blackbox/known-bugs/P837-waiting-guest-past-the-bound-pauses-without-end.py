#!/usr/bin/env python3
"""`keep-awake`: only what the guide lists wakes a machine.

A machine has `sleep_while_waiting` and one silent WebSocket, on a host that has no room for it within `--paused-mib`. It is paused, thawed
at once, and paused again after each idle timeout, for as long as the connection lasts. Nothing comes on that. Each round is a capture and a
write to the bucket.

Cause: `GuestMemory::evict` (crates/core/node/src/admission/guest_memory.rs) has a guest that holds connections thawed, and nothing
keeps `Owner::tick` from pausing it again while there is still no room.

With CONTROL=1 the host has room.
"""

import os
import socket
import time

from rig import PORT, Fleet, given, until, verdict

SERVER = """
import http.server
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        if not self.headers["Upgrade"]:
            return self.send_error(404)
        self.send_response(101), self.send_header("Upgrade", "websocket"), self.send_header("Connection", "Upgrade"), self.end_headers()
http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
"""

with Fleet(linux=True, host_flags=("--paused-mib", "2000" if os.environ.get("CONTROL") else "30")) as fleet:
    fleet.start(1)
    machine = {
        "name": "m",
        "image": "base",
        "public": True,
        "sleep_while_waiting": True,
        "idle_timeout_ms": 1000,
        "service": f"python3 -c '{SERVER}'",
    }
    given(fleet.insist("POST", "/v1/machines", machine).status == 201, "create")
    given(until(lambda: fleet.call("GET", "/", to="m").status == 404, 60), "the server did not start")

    def sleeps():
        lines = fleet.exchange(0, "GET", "/metrics").body.decode().splitlines()
        return sum(int(line.split()[1]) for line in lines if line.startswith("roost_sleeps_total"))

    with socket.create_connection((fleet.ip(0), PORT)) as client:
        client.sendall(b"GET / HTTP/1.1\r\nHost: m.localhost\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n")
        given(b" 101 " in client.recv(4096), "no WebSocket")
        time.sleep(8)
        before = sleeps()
        time.sleep(30)
        count = sleeps() - before
    verdict(count <= 4, f"in 30 s with no traffic the machine was woken and saved {count} times")
