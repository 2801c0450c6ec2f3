#!/usr/bin/env python3
"""Keeps slow requests, downloads and a guest's own uploads under way while their machine moves, is suspended or crashes.

A stream may be cut aloud by a suspend or a crash. One that ends cleanly has all its bytes, and a move lets a request finish.
"""
import contextlib, http.client, itertools, json, random, shlex, socket
from outside import serve_outside
from rig import PORT, TOKEN, given, now
from trial import Trial, Verdict, main

PART = 20_000
SERVER = f'''
import http.server, time
class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, log_message = "HTTP/1.1", lambda *_: None
    def do_GET(self):
        _, framing, *pauses = self.path.split("/")
        self.send_response(200), self.send_header("Connection", "close")
        framing == "length" and self.send_header("Content-Length", {PART} * len(pauses))
        framing == "chunks" and self.send_header("Transfer-Encoding", "chunked")
        for number, pause in enumerate(pauses):
            time.sleep(float(pause)), number or self.end_headers()
            self.wfile.write((b"{PART:x}\\r\\n%s\\r\\n" if framing == "chunks" else b"%s") % (bytes([number]) * {PART}))
        framing == "chunks" and self.wfile.write(b"0\\r\\n\\r\\n")
    do_POST = do_GET
http.server.ThreadingHTTPServer(("", 8080), Handler).serve_forever()
'''
# The far end of a guest's uploads. It may shut its sending half, reads late, and prints what it got and how that ended.
SINK = '''
import json, os, socket, threading, time
def take(client):
    number, size, half_closes, pause = map(int, client.recv(40, socket.MSG_WAITALL).split())
    half_closes and client.shutdown(socket.SHUT_WR), time.sleep(pause)
    try: got = sum(map(len, iter(lambda: client.recv(1 << 16), b"")))
    except OSError: got = None
    os.write(1, json.dumps(dict(note="sunk", number=number, size=size, half_closes=half_closes, pause=pause, got=got)).encode() + b"\\n")
    client.close()
listener = socket.create_server(("", 9000))
os.write(2, b"\\n")
while True: threading.Thread(target=take, args=[listener.accept()[0]]).start()
'''
UPLOAD = 'import socket; s = socket.create_connection(("203.0.113.2", 9000)); s.sendall(b"{} {} {} {}".ljust(40) + bytes({})); s.close()'


class Streams(Trial):
    FAULTS, PAUSE_S = "term drain suspend suspend kill", 8

    def clients(self):
        self.numbers = itertools.count(1)
        serve_outside(SINK, self.history)
        body = {"name": "web", "image": "base", "idle_timeout_ms": 0, "outbound": True, "service": "python3 -c " + shlex.quote(SERVER)}
        given(self.fleet.insist("POST", "/v1/machines", body).status == 201 and self.fleet.insist("GET", "/length/0", to="web").status == 200, "no server")
        self.fleet.insist("POST", "/v1/machines/web/flush")
        return [lambda task=task: self.repeat(task) for task in [self.download] * 6 + [self.upload] * 2]

    def victim(self):
        return self.owner("web")

    def inflict(self, kind, host):
        if kind != "suspend":
            return super().inflict(kind, host)
        with self.faults.fault("suspend", [host]):
            self.call("suspend", "web", "POST", "/v1/machines/web/suspend")

    def download(self):
        """The guest pauses before each part of its answer, for under 8 s in all. The first pause delays the head too."""
        pauses, framing = random.choice([[0, 0], [1], [4], [7], [0, 4], [0, 1, 1, 1, 1, 1]]), random.choice(["length", "chunks", "close"])
        method, version, half_closes = random.choice(["GET", "POST"]), random.choice(["1.0", "1.1"]), random.random() < 0.3
        via, sent, status, body, ended = self.via(), now(), 0, b"", False
        with contextlib.suppress(OSError, http.client.HTTPException), socket.create_connection((self.fleet.ip(via), PORT), 60) as client:
            status = -1
            client.sendall(f"{method} /{framing}/{'/'.join(map(str, pauses))} HTTP/{version}\r\nHost: web.localhost\r\nRoost-Token: {TOKEN}\r\n"
                           "Content-Length: 0\r\n\r\n".encode())
            half_closes and client.shutdown(socket.SHUT_WR)
            (answer := http.client.HTTPResponse(client)).begin()
            status = answer.status
            body, ended = answer.read(), True
        self.write_down(op="download", name="web", via=via, sent=sent, done=now(), status=status, method=method, version=version, framing=framing,
                        half_closes=half_closes, pauses=pauses, ended=ended, size=len(body), said=body[:160].decode() if status != 200 else None,
                        whole=body == b"".join(bytes([number]) * PART for number in range(len(pauses))))

    def upload(self):
        number, size = next(self.numbers), random.choice([1000, 300_000, 1_000_000, 3_000_000, 5_000_000])
        program = UPLOAD.format(number, size, random.randrange(2), random.choice([0, 3, 12]), size)
        self.shell("upload", "web", f"timeout 40 python3 -c '{program}'", number=number)
        self.stop.wait(2)

    def finish(self):
        self.faults.wait(13, 13)  # The sink reads late.


class StreamsVerdict(Verdict):
    NEEDS = ["stream-ends", "plain-http", "linux-network"]

    def judge(self):
        for op in (op for op in self.of(None, "download") if op.status):
            faults = self.during(op.sent - 10, op.done)
            if op.ok and op.ended:
                self.expect("stream-ends", op.whole, "an answer that was cut ended cleanly", op, faults)
            if self.crashes(op.sent - 30, op.done + 0.5) or any(f.fault == "suspend" and f.end > op.sent for f in faults):
                continue
            moved = any(f.fault in ("term", "drain") for f in faults)
            self.expect("drain" if moved else "plain-http", op.ok and op.whole, "a request failed, though nothing crashed", op, faults)
        uploads = {op.number: op for op in self.of(None, "upload")}
        for note in (note for note in self.notes["sunk"] if note.got is not None):
            upload = uploads[note.number]
            if upload.exit != 124 and not self.crashes(upload.sent, upload.done + note.pause + 1):  # Then the guest or a kernel closed it.
                self.expect("linux-network", note.got == note.size, "a guest's upload that was cut ended cleanly", note, upload, self.during(upload.sent, upload.done + note.pause))


if __name__ == "__main__":
    main(Streams, StreamsVerdict)
