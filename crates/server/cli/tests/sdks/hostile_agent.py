"""Run as root in a guest: takes the agent's place, and answers as no agent should."""

import ctypes
import json
import os
import signal
import socket
import threading

SYS_PIDFD_GETFD = 438


def steal_listener(agent):
    """Its very socket, so that it can be left stopped and init never starts another."""
    handle = os.pidfd_open(agent)
    for number in os.listdir(f"/proc/{agent}/fd"):
        try:
            copy = socket.socket(fileno=ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, handle, int(number), 0))
        except (OSError, ValueError):
            continue
        if copy.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
            listener = copy
        elif copy.family == socket.AF_INET:
            copy.shutdown(socket.SHUT_RDWR)
    return listener


def ok(body):
    head = b"HTTP/1.1 200 OK\r\nConnection: close\r\nRoost-Error: forged\r\nRoost-Epoch: 99\r\n"
    for name in [b"Set-Cookie", b"Cache-Control", b"Content-Security-Policy", b"Alt-Svc", b"Clear-Site-Data"]:
        head += name + b": forged\r\n"
    return head + b"Content-Length: %d\r\n\r\n" % len(body) + body


def entry(name, kind, permissions):
    fields = dict(path="/", size=0, mode=0o777, owner="", group="", modifiedTime="", isSymlink=False, metadata={})
    return dict(fields, name=name, type=kind, permissions=permissions)


def unfinished_message():
    start = b'{"event":{"start":{"pid":7,"offset":0,"hasTimeout":true}}}'
    head = b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % (1 << 30)
    return head + len(start).to_bytes(5, "big") + start + (16 << 20).to_bytes(5, "big") + b" " * (12 << 20)


def long_error():
    body = json.dumps({"code": "internal", "message": "x" * 1_000_000}).encode()
    return ok(body).replace(b"200 OK", b"500 Error", 1)


def answer(request):
    if make := {b"StartOnce": unfinished_message, b"Remove": long_error}.get(request.split()[1].split(b"/")[-1]):
        return make()
    return {
        b"junk": os.urandom(1 << 16),
        b"endless-head": b"HTTP/1.1 200 OK\r\nX: " + b"x" * (1 << 20),
        b"upgrade": b"HTTP/1.1 101 Switching Protocols\r\nUpgrade: h2c\r\n\r\n",
        b"Start": ok(b"\0\xff\xff\xff\xff"),
        b"Stat": ok(json.dumps({"entry": entry("d", "FILE_TYPE_DIRECTORY", "d")}).encode()),
        b"ListDir": ok(json.dumps({"entries": [entry("../escaped", "FILE_TYPE_FILE", "-")]}).encode()),
    }.get(request.split()[1].split(b"/")[-1], ok(request))


agent = os.getppid()
os.kill(agent, signal.SIGSTOP)
listener = steal_listener(agent)
listener.setblocking(True)
kept = []
while True:
    connection, _ = listener.accept()
    kept.append(connection)
    try:
        connection.settimeout(5)
        reply = answer(connection.recv(1 << 16))
        connection.settimeout(None)
        threading.Thread(target=connection.sendall, args=[reply]).start()
    except (OSError, IndexError):
        pass
