#!/usr/bin/env python3
"""The agent's buffers leave a guest's programs their memory. This is what L51's fix leaves of decoding.

One command is given 11 MiB in one call, and reads it at once. The agent has the whole message and its bytes in memory together. A program
that holds nearly all that commands may have is killed. With CONTROL=1 there is no input.
"""
from rig import *
import base64

AGENT, CONTROL = {"Host": "localhost", "E2b-Sandbox-Id": "m", "X-Access-Token": TOKEN}, os.environ.get("CONTROL")
CALLS = 0 if CONTROL else 1


def envelope(message):
    body = json.dumps(message).encode()
    return b"\0" + len(body).to_bytes(4, "big") + body


def start(script):
    """Starts a command whose input stays open, and gives its pid."""
    with contextlib.closing(http.client.HTTPConnection(Fleet.ip(0), PORT, timeout=60)) as connection:
        message = {"process": {"cmd": "sh", "args": ["-c", script]}, "stdin": True}
        connection.request("POST", "/process.Process/Start", envelope(message), {**AGENT, "Content-Type": "application/connect+json"})
        events = connection.getresponse()
        return json.loads(events.read(int.from_bytes(events.read(5)[1:], "big")))["event"]["start"]["pid"]


with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base", "idle_timeout_ms": 600_000}).status == 201, "no machine")
    given(until(lambda: fleet.sh("m", "true").returncode == 0, 120), "it did not boot")
    # Init kills at eleven twelfths of the limit, and Python needs some memory of its own.
    HELD_MIB = (int(fleet.sh("m", "cat /sys/fs/cgroup/machine/commands/memory.max").stdout) * 11 // 12 >> 20) - 8
    program = "import os, time; held = b'x' * (%d << 20); print(os.getpid(), file=open('pid', 'w'), flush=True); time.sleep(999)" % HELD_MIB
    given(fleet.cli("exec", "m", "--detach", "--", "python3", "-c", program).returncode == 0, "the program did not start")
    given(until(lambda: fleet.sh("m", "test -s pid").returncode == 0, 60), "the program did not get its memory")
    message = {"process": {"pid": start("exec cat >/dev/null")}, "input": {"stdin": base64.b64encode(bytes(11 << 20)).decode()}}
    for _ in range(CALLS):
        reply = fleet.exchange(0, "POST", "/process.Process/SendInput", message, AGENT, 60)
        given(reply.status == 200, f"the input got {reply}")
    killed = until(lambda: [line for line in fleet.cli("logs", "m").stdout.splitlines() if "out of memory" in line.lower()], 3, every=1)
    given(killed or fleet.sh("m", "kill -0 $(cat pid)").returncode == 0, "the program has gone for another reason")
    verdict(not killed, f"beside 11 MiB of input, the program of {HELD_MIB} MiB " + (f"was killed: {killed[0]}" if killed else "lives"))
