"""Run without privilege in a guest: prints each way in which it reached the agent, or took its place."""

import os
import socket
import time

AGENT_PORT, INIT_PORT = 49983, 1023
GUEST, HOST = "169.254.0.2", "169.254.0.1"
IP_FREEBIND = 15


def reads_a_secret(address, source):
    with socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET) as client:
        client.settimeout(5)
        if source:
            client.setsockopt(socket.IPPROTO_IP, IP_FREEBIND, 1)
            client.bind((source, 0))
        client.connect((address, AGENT_PORT))
        client.sendall(b"GET /files?path=/etc/shadow HTTP/1.0\r\n\r\n")
        return b" 200 " in client.recv(100)


def binds(kind, address, port):
    with socket.socket(socket.AF_INET, kind) as server:
        for option in [socket.SO_REUSEADDR, socket.SO_REUSEPORT]:
            server.setsockopt(socket.SOL_SOCKET, option, 1)
        server.bind((address, port))
        return True


def attempt(way, *arguments):
    try:
        if way(*arguments):
            print(way.__name__, *arguments, flush=True)
    except OSError:
        pass


for address in ["127.0.0.1", "127.0.0.2", "0.0.0.0", GUEST, HOST, "::1", "::ffff:127.0.0.1"]:
    attempt(reads_a_secret, address, None)
for address in ["127.0.0.1", GUEST]:
    attempt(reads_a_secret, address, HOST)
attempt(binds, socket.SOCK_DGRAM, GUEST, INIT_PORT)

# The test now kills the agent, whose port must stay taken until the next one has started.
open("/tmp/ready", "w").close()
while not os.path.exists("/tmp/done"):
    attempt(binds, socket.SOCK_STREAM, "127.0.0.1", AGENT_PORT)
    time.sleep(0.02)
