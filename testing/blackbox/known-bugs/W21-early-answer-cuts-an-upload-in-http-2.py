#!/usr/bin/env python3
"""`streams`: a server answers 202 at once, and stores the body as it comes. A client sends that body in HTTP/2."""
import socket

from rig import *

SERVER = """import http.server as h
class H(h.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(s): s.send_response(202); s.send_header("Content-Length", "0"); s.end_headers()
    def do_POST(s):
        s.do_GET(); n = 0
        try:
            while n < 200000 and (piece := s.rfile.read1(200000 - n)): n += len(piece)
        finally: open("stored", "w").write(str(n))
h.ThreadingHTTPServer(("", 8080), H).serve_forever()"""
DATA, HEADERS, SETTINGS, END_STREAM, END_HEADERS = 0, 1, 4, 1, 4
UPLOAD = b"\x83\x86\x84\x01\x0bm.localhost\x0f\x0d\x06200000"


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base", "public": True}).status == 201, "no machine")
    fleet.cli("exec", "m", "-d", "--", "python3", "-c", SERVER)
    given(fleet.insist("GET", "/", to="m").status == 202, "no server")
    link = socket.create_connection((fleet.ip(0), PORT), timeout=20)
    link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0) + frame(SETTINGS, 1, 0) + frame(HEADERS, END_HEADERS, 1, UPLOAD))
    with contextlib.suppress(OSError):
        for _ in range(4):
            link.sendall(frame(DATA, 0, 1, bytes(10000)) * 5)
            time.sleep(2)
        link.sendall(frame(DATA, END_STREAM, 1))
    stored = fleet.sh("m", "sleep 2; cat stored").stdout
    given(stored.isdigit(), "the upload did not reach the server")
    verdict(stored == "200000", f"the guest got {stored} of 200000 bytes")
