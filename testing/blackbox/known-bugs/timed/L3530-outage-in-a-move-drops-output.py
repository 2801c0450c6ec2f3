"""`x-exec-events`, `bucket-outage`: slow readers that stay connected get every byte through an outage that begins in a move."""

import http.client
import json
import socket
import threading
import time

from rig import PORT, TOKEN, Fleet, given, until, verdict
from setups import MACHINE, TRIGGER, in_background, linux_machine, run

READERS, BYTES_A_SECOND = 6, 60_000
WRITER = """
import os, time
while not os.path.exists("/tmp/stop"):
    os.write(1, b"x" * 32000)
    time.sleep(0.04)
"""


def read_slowly():
    """Returns the stream's last event."""
    connection = http.client.HTTPConnection(fleet.ip(0), PORT, timeout=100)
    connection.connect()
    connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    headers = {"Accept": "text/event-stream", "Content-Type": "application/json", "Authorization": f"Bearer {TOKEN}"}
    connection.request(
        "POST", f"{MACHINE}/exec", json.dumps({"argv": ["python3", "-c", WRITER], "timeout_s": 0}), headers
    )
    event = {}
    for line in connection.getresponse():
        if line.startswith(b"data: "):
            event = json.loads(line[6:])
            if event["type"] == "start":
                begun.release()
            hurry.wait(len(event.get("data", "")) / BYTES_A_SECOND)
    return event


with Fleet(linux=True, host_flags=("--accel", "tcg", "--cache-mib", "400")) as fleet:
    linux_machine(fleet, 3, memory_mib=512)
    begun, hurry = threading.Semaphore(0), threading.Event()
    readers = [in_background(read_slowly) for _ in range(READERS)]
    given(all(begun.acquire(timeout=60) for _ in readers), "a command did not start")
    # The buffers between the guest and each reader fill meanwhile.
    time.sleep(20)
    if TRIGGER:
        in_background(fleet.call, "POST", f"{MACHINE}/move")
    time.sleep(1)
    with fleet.frozen("bucket"):
        time.sleep(42)
    time.sleep(5)
    hurry.set()
    run(fleet, "touch /tmp/stop")
    given(until(lambda: all(it.done() for it in readers), 60), "a stream did not end")
    ends = [it.result() for it in readers]
    lost = [it for it in ends if "not kept" in it.get("message", "")]
    given(
        lost or all(it.get("type") == "exit" for it in ends),
        f"the streams ended with {[it.get('message') for it in ends]}",
    )
    verdict(not lost, f"{len(lost)} of {READERS} readers lost output")
