#!/usr/bin/env python3
"""`plain-http`: a client that shuts down its sending half works through any host.

If it does so only after an answer of no stated length has begun, it is taken to have hung up, and the answer is broken off.
With CONTROL=1 the client does not shut down, and gets both halves.
"""
from rig import *
import socket

SERVER = r"""
import http.server, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200), self.end_headers(), self.wfile.write(b"first half,")
        time.sleep(int(self.path[1:])), self.wfile.write(b"second half")
http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
"""

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "no machine")
    given(fleet.cli("exec", "--detach", "m", "--", "python3", "-c", SERVER).returncode == 0, "no server")
    given(fleet.insist("GET", "/0", to="m").body == b"first half,second half", "the server does not answer")

    with socket.create_connection((fleet.ip(0), PORT), timeout=90) as client:
        client.sendall(f"GET /30 HTTP/1.1\r\nHost: m.localhost\r\nRoost-Token: {TOKEN}\r\n\r\n".encode())
        (answer := http.client.HTTPResponse(client)).begin()
        given(answer.read(11) == b"first half,", "the answer did not begin")
        if not os.environ.get("CONTROL"):
            client.shutdown(socket.SHUT_WR)
        try:
            rest = answer.read()
        except (OSError, http.client.HTTPException) as error:
            verdict(False, f"the answer was broken off: {error!r}")
    verdict(rest == b"second half", f"the rest was {rest}")
