#!/usr/bin/env python3
"""What a guest sent before it closed should still be delivered. If its host is stopped, a slow server gets a part.

Cause: the host's exit does not wait for such uploads, and their sockets are reset with it.
"""

import subprocess
import sys
import time

from rig import Fleet, given, verdict

SERVER = """
import socket
listener = socket.socket()
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)
listener.bind(("", 446)), listener.listen(), print()
input()
client, count, end = listener.accept()[0], 0, "close"
try:
    while piece := client.recv(65536):
        count += len(piece)
except OSError:
    end = "reset"
print(count, end)
"""
LINK = """set -e
ip link add near type veth peer name far netns {pid}
ip address add 203.0.113.1/24 dev near
ip link set near up
nsenter --net -t {pid} sh -ec 'ip address add 203.0.113.2/24 dev far; ip link set far up'
"""

with Fleet(linux=True) as fleet:
    command = ["unshare", "--net", sys.executable, "-uc", SERVER]
    server = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    given(server.stdout.readline(), "no server")
    subprocess.run(LINK.format(pid=server.pid), shell=True, check=True)
    fleet.start(1)
    given(fleet.cli("create", "m", "--image", "base", "--allow", "203.0.113.2").returncode == 0, "create")
    sent = fleet.sh("m", "head -c 100000 /dev/zero > /dev/tcp/203.0.113.2/446")
    given(sent.returncode == 0, sent.stderr)
    time.sleep(3)
    given(not fleet.terminate(0), "the host did not stop")
    count, end = server.communicate("\n", 90)[0].split()
    verdict(count == "100000", f"the server read {count} of 100000 bytes, and then a {end}")
