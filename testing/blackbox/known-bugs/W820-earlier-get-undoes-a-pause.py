#!/usr/bin/env python3
"""`suspend-sleeps`: E2B's `pause` (or a suspend) is acknowledged, no client calls anything after it, and the sandbox is running again at once.
One long poll that was in the guest before is enough, and it can undo a second pause too.

Cause: the suspend cuts the GET, and `may_repeat` in crates/server/host/src/ingress/mod.rs has it sent again as after a move, which wakes the machine.

CONTROL=1 makes the long poll a POST.
"""

import os
import threading
import time

from rig import Fleet, given, verdict

SERVER = """import socket
listener, kept = socket.create_server(('127.0.0.1', 8080)), []
while True:
    kept.append(listener.accept()[0])
    if kept[-1].recv(9999):
        print('request', file=open('log', 'a'), flush=True)
"""
with Fleet(linux=True) as fleet:
    fleet.start(1)
    name = fleet.insist("POST", "/sandboxes", {"templateID": "base"}).json["sandboxID"]
    given(fleet.cli("exec", name, "--detach", "--", "python3", "-c", SERVER).returncode == 0, "no server")
    time.sleep(3)
    method = "POST" if os.environ.get("CONTROL") else "GET"
    threading.Thread(target=lambda: fleet.call(method, "/poll", to=name, timeout=60), daemon=True).start()
    fleet.sh(name, "until [ -e log ]; do sleep 0.1; done")
    states = []
    for _ in range(2):
        paused = fleet.insist("POST", f"/sandboxes/{name}/pause", {})
        given(paused.status in (204, 409), f"pause: {paused}")
        time.sleep(2)
        states.append(fleet.insist("GET", f"/sandboxes/{name}").json["state"])
    verdict(states == ["paused"] * 2, f"2 s after each acknowledged pause the sandbox is {states}")
