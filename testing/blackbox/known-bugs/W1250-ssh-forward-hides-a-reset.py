#!/usr/bin/env python3
"""A server's reset should reach its client as an error. Through a port that OpenSSH forwards, it is the end of the data.

Cause: SSH has no message that resets one channel, and OpenSSH closes its own sockets in good order.
"""

import socket
from threading import Thread

from rig import Fleet, given, until, verdict

SERVER = """
import socket, struct
listener = socket.create_server(("127.0.0.1", 7000))
open("listening", "w")
client = listener.accept()[0]
client.send(b"half"), client.recv(1)
client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
client.close()
listener.accept()
"""

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.cli("create", "m", "--image", "base").returncode == 0, "create")
    words = "ssh", "m", "-o", "LocalForward 127.0.0.1:7000 127.0.0.1:7000", "python3"
    Thread(target=fleet.cli, args=words, kwargs={"input": SERVER}, daemon=True).start()
    given(until(lambda: fleet.sh("m", "test -e listening").returncode == 0, 60), "no server")
    client = socket.create_connection(("127.0.0.1", 7000), timeout=60)
    given(client.recv(4) == b"half" and client.send(b"?"), "no data")
    try:
        rest = client.recv(1)
    except ConnectionResetError:
        rest = None
    verdict(rest is None, f"after the server's reset, its client read {rest!r}")
