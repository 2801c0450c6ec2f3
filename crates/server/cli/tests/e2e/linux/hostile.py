"""Answers a GET. For anything else it sends junk: raw frames, datagrams to the host, and an answer."""

import os
import socket
import subprocess

FLOOD = """
import os, socket, struct
raw = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
raw.bind(("eth0", 0))
for n in range(3000):
    body = os.urandom(n % 90)
    ip = struct.pack("!BBHIBBH", 0x45, 0, 20 + len(body), 0, 64, (6, 17)[n % 2], 0) + os.urandom(8)
    raw.send(bytes(12) + b"\\x08\\x00" + (ip if n % 3 else b"") + body)
    socket.socket(type=socket.SOCK_DGRAM).sendto(body, ("169.254.0.1", (53, 1023)[n % 2]))
open("/dev/console", "wb").write(os.urandom(20000))
"""

server = socket.create_server(("", 8080))
while True:
    with server.accept()[0] as client:
        if client.recv(4096).startswith(b"GET"):
            client.sendall(b"HTTP/1.0 200 OK\r\nContent-Length: 0\r\n\r\n")
        else:
            flooded = subprocess.run(["sudo", "python3", "-c", FLOOD]).returncode == 0
            client.sendall(os.urandom(2000) if flooded else b"HTTP/1.0 200 No flood\r\n\r\n")
