"""A sound, quiet tunnel lives while only new connections to its host are dropped."""

import os
import socket
import subprocess
import time

from rig import PORT, ROOST, TOKEN, Fleet, given, verdict

with Fleet() as fleet:
    fleet.start(3)
    port = fleet.insist("POST", "/v1/machines", {"name": "m"}).json["port"]
    door = (fleet.owner("m") + 1) % 3
    urls = ",".join(f"http://{fleet.ip((door + k) % 3)}:{PORT}" for k in range(3))
    proxy = subprocess.Popen([ROOST, "proxy", "m", str(port), "--listen", "127.9.3.1:9000"], stdout=subprocess.PIPE,
                             env={**os.environ, "ROOST_TOKEN": TOKEN, "ROOST_URL": urls})
    proxy.stdout.readline()
    client, request = socket.create_connection(("127.9.3.1", 9000), 20), b"GET / HTTP/1.1\r\nHost: m\r\n\r\n"
    client.sendall(request), time.sleep(1)
    given(client.recv(9999).startswith(b"HTTP/1.1 200"), "the tunnel does not work")
    if not os.environ.get("CONTROL"):
        subprocess.run(["nft", f"table ip off {{ chain heard {{ type filter hook input priority 0; ip daddr {fleet.ip(door)} tcp dport {PORT} tcp flags syn drop; }}; }}"], check=True)
    time.sleep(22)
    try:
        outcome = client.sendall(request) or client.recv(9999)[:12]
    except OSError as error:
        outcome = error
    verdict(outcome == b"HTTP/1.1 200", f"the tunnel's user has {outcome!r}")
