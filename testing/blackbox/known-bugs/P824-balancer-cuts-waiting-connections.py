#!/usr/bin/env python3
"""`sleep-while-waiting`, and docs/guide/running-a-fleet.md: "A move closes a running one's connections, so those go only after a minute,
only at a moment when they have no long request, and only until the host has four fifths of its share."

Linux machines with `sleep_while_waiting` are paused, each with a quiet tunnel open. A host joins, with no fault. Some seconds later
the balancer moves them as if they slept, and their tunnels are broken off. The same machines without that setting (CONTROL=1) keep them.

Cause: `Balancer::plan` in crates/core/node/src/background/balance.rs, and the check of `Release { even_if_awake: false }` in
`Owner::validate`, go by `is_awake`, which is false for a paused guest that holds connections.
"""

import contextlib
import os
import socket

from rig import PORT, TOKEN, Fleet, given, in_parallel, now, until, verdict

with Fleet(linux=True, host_flags=("--spare-guests", "1", "--cache-mib", "600")) as fleet:
    fleet.start(1)
    settings = {
        "image": "base",
        "idle_timeout_ms": 2000,
        "service": "python3 -m http.server 8080",
        "sleep_while_waiting": not os.environ.get("CONTROL"),
    }
    names = [f"m{number}" for number in range(8)]

    def open_tunnel(name):
        given(fleet.insist("POST", "/v1/machines", {"name": name, **settings}).status == 201, "create")
        given(fleet.insist("GET", "/", to=name).status == 200, "the service did not answer")
        tunnel = socket.create_connection((fleet.ip(0), PORT))
        tunnel.sendall(
            f"GET /v1/machines/{name}/tunnel HTTP/1.1\r\nHost: api.localhost\r\nAuthorization: Bearer {TOKEN}\r\n"
            "Connection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n"
            "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n\r\n".encode()
        )
        given(tunnel.recv(4096).startswith(b"HTTP/1.1 101"), "the tunnel did not open")
        return tunnel

    def cut_after(tunnel):
        with contextlib.suppress(TimeoutError):
            while now() < joined + 30:
                tunnel.settimeout(joined + 30.1 - now())
                with contextlib.suppress(ConnectionError):
                    if (frame := tunnel.recv(4096)) and frame[0] != 0x88:
                        continue
                return round(now() - joined)

    tunnels = in_parallel(open_tunnel, names, 4)
    state = "running" if os.environ.get("CONTROL") else "paused"
    given(
        until(lambda: all(fleet.insist("GET", f"/v1/machines/{it}").json["state"] == state for it in names), 60),
        f"not {state}",
    )
    given(fleet.start_host(1), "the second host did not start")
    joined = now()
    cut = [seconds for seconds in in_parallel(cut_after, tunnels) if seconds is not None]
    moved = sum(fleet.owner(name) for name in names)
    verdict(
        not cut, f"{moved} machines moved, and {len(cut)} of 8 quiet tunnels were cut, {cut} s after the host joined"
    )
