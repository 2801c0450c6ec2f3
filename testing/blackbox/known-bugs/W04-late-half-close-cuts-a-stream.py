#!/usr/bin/env python3
"""`plain-http`: a client that shuts down its sending half works through any host.

If it does so after the stream of a command's output has begun, it is taken to have disconnected, and the stream is broken off.
With CONTROL=1 the client does not shut down, and gets the command's end.
"""
from rig import *
import socket

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "no machine")
    given(fleet.sh("m", "true").returncode == 0, "the machine runs no command")
    body = json.dumps({"process": {"cmd": "sleep", "args": ["10"]}}).encode()
    body = b"\0" + len(body).to_bytes(4, "big") + body
    head = (f"POST /process.Process/Start HTTP/1.1\r\nHost: localhost\r\nE2b-Sandbox-Id: m\r\nX-Access-Token: {TOKEN}\r\n"
            f"Content-Type: application/connect+json\r\nContent-Length: {len(body)}\r\n\r\n")

    with socket.create_connection((fleet.ip(0), PORT), timeout=90) as client:
        client.sendall(head.encode() + body)
        (answer := http.client.HTTPResponse(client)).begin()
        given(b'"start"' in answer.read1(), "the answer did not begin")
        if not os.environ.get("CONTROL"):
            client.shutdown(socket.SHUT_WR)
        try:
            rest = answer.read()
        except (OSError, http.client.HTTPException) as error:
            verdict(False, f"the answer was broken off: {error!r}")
    verdict(b'"end"' in rest, f"the rest was {rest}")
