#!/usr/bin/env python3
"""A client that attaches again skips no output. This one is behind a proxy, and loses its network some seconds before a pause.

A second client behind the same proxy keeps its network. The proxy reads both streams alike, so the hosts cannot tell the two apart.
With CONTROL=1 there is no proxy, and the first client's own computer falls silent.
"""
from rig import *
import base64, ctypes, re, socket, struct

SO_ATTACH_FILTER, BPF_RET = 26, 6
COMMAND = "i=0; until [ -e stop ]; do echo $i; i=$((i + 1)); sleep 0.2; done"


def call(name, message):
    body = json.dumps(message).encode()
    body = b"\0" + len(body).to_bytes(4, "big") + body
    head = (f"POST /process.Process/{name} HTTP/1.0\r\nHost: localhost\r\nE2b-Sandbox-Id: m\r\nX-Access-Token: {TOKEN}\r\n"
            f"Content-Type: application/connect+json\r\nContent-Length: {len(body)}\r\n\r\n")
    connection = socket.create_connection((Fleet.ip(0), PORT), timeout=60)
    connection.sendall(head.encode() + body)
    return connection


def numbers(stream):
    return set(map(int, b"".join(map(base64.b64decode, re.findall(rb'"stdout":"([^"]*)"', stream))).split()))


def drop_all_packets(connection):
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RET, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))


with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "no machine")
    given(fleet.sh("m", "true").returncode == 0, "the machine runs no command")
    has_network, got = {"lost": True, "kept": True}, {"lost": b"", "kept": b""}
    streams = {tag: call("Start", {"process": {"cmd": "sh", "args": ["-c", COMMAND]}, "tag": tag}) for tag in got}

    def proxy(tag):
        with contextlib.suppress(OSError):
            while piece := streams[tag].recv(65536):
                got[tag] += piece if has_network[tag] else b""

    for tag in got:
        threading.Thread(target=proxy, args=[tag], daemon=True).start()
    given(until(lambda: all(15 in numbers(stream) for stream in got.values()), 60), "the commands wrote too little")
    if os.environ.get("CONTROL"):
        drop_all_packets(streams["lost"])
    else:
        has_network["lost"] = False
    given(until(lambda: 40 in numbers(got["kept"]), 60), "the commands stopped writing")
    given(fleet.insist("POST", "/v1/machines/m/suspend").status == 200, "it was not paused")
    given(fleet.sh("m", "true").returncode == 0, "it did not wake")
    streams_again = {tag: call("Connect", {"process": {"tag": tag}}).makefile("rb") for tag in got}
    given(all(b" 200 " in it.readline() for it in streams_again.values()), "no second attachment")
    given(fleet.sh("m", "touch stop").returncode == 0, "the commands were not stopped")
    again = {tag: numbers(stream.read()) for tag, stream in streams_again.items()}
    given(all(again.values()), "a second attachment got nothing")
    missing = sorted(set(range(max(again["lost"]))) - numbers(got["lost"]) - again["lost"])
    repeated = sorted(numbers(got["kept"]) & again["kept"])
    verdict(not missing, f"the client that lost its network never got {missing}, and the other got {repeated} twice")
