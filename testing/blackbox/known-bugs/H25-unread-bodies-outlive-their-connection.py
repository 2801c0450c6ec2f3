#!/usr/bin/env python3
"""`floods`: a host bounds what it spends on a client that has no token.

A public machine answers uploads at once, and reads none. The client goes on sending each in frames of one byte, and hangs
up before that connection has reached the host's limit of 640 MiB. With CONTROL=1 the guest does not answer.
"""
import socket
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *

SERVER = """import socket
server, kept = socket.create_server(("", 8080)), []
while True:
    kept.append(server.accept()[0])
    if kept[-1].recv(1000).startswith(b"GET") or %r:
        kept[-1].sendall(b"HTTP/1.1 200 OK\\r\\ncontent-length: 2\\r\\n\\r\\nok")""" % (not os.environ.get("CONTROL"))
DATA, HEADERS, SETTINGS, WINDOW_UPDATE, UNKNOWN = 0, 1, 4, 8, 255
UPLOAD = b"\x83\x86\x04\x05/work\x01\x0bm.localhost\x0f\x0d\x0899999999"
CONNECTIONS, FRAMES, LIMIT_MIB = 20, 32_000, 2048


def frame(kind, flags, stream, payload=b""):
    return len(payload).to_bytes(3, "big") + bytes([kind, flags]) + stream.to_bytes(4, "big") + payload


def stalled_upload(_):
    """A connection with one upload, which has been answered, and for which the guest's socket has no more room."""
    link, window = socket.create_connection((fleet.ip(0), PORT), timeout=2), 256 << 10
    link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(SETTINGS, 0, 0))
    with link.makefile("rb") as wire, contextlib.suppress(TimeoutError):
        while True:
            head = wire.read(9)
            payload = wire.read(int.from_bytes(head[:3], "big"))
            if head[3] != WINDOW_UPDATE:
                continue
            # The host begins by opening the connection's window.
            if head[8] == 0:
                link.sendall(frame(SETTINGS, 1, 0) + frame(HEADERS, 4, 1, UPLOAD))
            else:
                window += int.from_bytes(payload, "big")
            while window >= 128 << 10:
                link.sendall(frame(DATA, 0, 1, bytes(16384)))
                window -= 16384
    link.settimeout(20)
    return link


with Fleet(linux=True) as fleet:
    fleet.start(1)
    fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base", "public": True, "idle_timeout_ms": 0})
    fleet.cli("exec", "m", "-d", "--", "python3", "-c", SERVER)
    given(fleet.insist("GET", "/", to="m", headers={"Connection": "close"}).status == 200, "no server")
    status = Path(f"/proc/{fleet.processes[0].pid}/status")
    size = lambda: int(status.read_text().split("VmRSS:")[1].split()[0]) >> 10
    links, sizes = in_parallel(stalled_upload, range(CONNECTIONS)), [size()]
    for link in links:
        with contextlib.suppress(OSError):
            # Each byte keeps the buffer that it was read into.
            for _ in range(FRAMES // 100):
                link.sendall((frame(DATA, 0, 1, b"x") + frame(UNKNOWN, 0, 0, bytes(8000))) * 100)
        link.close()
        sizes.append(size())
        if sizes[-1] > LIMIT_MIB:
            break
    verdict(max(sizes) <= LIMIT_MIB, f"after each connection the host had {sizes} MiB")
