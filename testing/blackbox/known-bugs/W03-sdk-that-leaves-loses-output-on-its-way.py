#!/usr/bin/env python3
"""A client that attaches again skips no output. This one calls as E2B's SDKs do, and leaves before it has read a short line."""
from rig import *
import base64, json, socket


def call(name, message):
    body = json.dumps(message).encode()
    body = b"\0" + len(body).to_bytes(4, "big") + body
    head = (f"POST /process.Process/{name} HTTP/1.0\r\nHost: localhost\r\nE2b-Sandbox-Id: m\r\nX-Access-Token: {TOKEN}\r\n"
            f"Content-Type: application/connect+json\r\nContent-Length: {len(body)}\r\n\r\n")
    connection = socket.create_connection((Fleet.ip(0), PORT), timeout=60)
    connection.sendall(head.encode() + body)
    return connection


with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "no machine")
    script = "echo hello; touch said; until [ -e stop ]; do sleep 0.1; done"
    with call("Start", {"process": {"cmd": "sh", "args": ["-c", script]}, "tag": "t"}):
        given(until(lambda: fleet.sh("m", "test -e said").returncode == 0, 60), "the command did not start")
        time.sleep(3)
    stream = call("Connect", {"process": {"tag": "t"}}).makefile("rb")
    given(b" 200 " in stream.readline() and fleet.sh("m", "touch stop").returncode == 0, "no second attachment")
    rest = stream.read()
    given(b'"end"' in rest, f"the command did not end: {rest}")
    has_come = base64.b64encode(b"hello\n") in rest
    verdict(has_come, f"the line that the first client never read {'came' if has_come else 'did not come'} to the second")
