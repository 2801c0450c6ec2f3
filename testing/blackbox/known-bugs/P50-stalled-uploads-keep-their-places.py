#!/usr/bin/env python3
"""A guest's outbound connections end with a sleep, and one that the guest has reset is gone. Neither may keep its place.

A server accepts connections and reads nothing, as a hung one does. The guest tries an upload 256 times, gives each up when it
stalls, and resets it. The machine then sleeps, wakes, and tries a server that is well. The host is still waiting to
write each upload, and looks at the guest's side only after that, so the guest can reach nothing.
With `control` as its argument each upload is of 100 bytes. The servers are in a network namespace of the case's own.
"""
from rig import *

SERVER = '''
import socket
hung, well, kept = socket.create_server(("0.0.0.0", 9000), backlog=512), socket.create_server(("0.0.0.0", 9001)), []
hung.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
print(flush=True)
while True: kept.append(hung.accept())
'''
UPLOADS = f'''
import select, socket, struct, time
servers = [socket.create_connection(("203.0.113.2", 9000)) for _ in range(256)]
for server in servers:
    server.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 16384)
    server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    server.setblocking(False)
    server.send(bytes(100))
while {sys.argv[1:] != ["control"]} and (ready := select.select([], servers, [], 3)[1]):
    for server in ready: server.send(bytes(32768))
time.sleep(1)
for server in servers: server.close()
'''
TRY = "import socket; socket.create_connection(('203.0.113.2', 9001), 10)"

with Fleet(linux=True) as fleet:
    server = subprocess.Popen(["unshare", "--net", sys.executable, "-c", SERVER], stdout=subprocess.PIPE)
    server.stdout.readline()
    subprocess.run(f"""set -e; ip link add near type veth peer name far netns {server.pid}
        ip address add 203.0.113.1/24 dev near; ip link set near up
        nsenter --net -t {server.pid} sh -c 'ip address add 203.0.113.2/24 dev far; ip link set far up'""", shell=True, check=True)
    fleet.start(1)
    made = fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base", "outbound": True, "idle_timeout_ms": 0})
    sent = fleet.sh("m", "python3 -", input=UPLOADS)
    given(made.status == 201 and sent.returncode == 0, f"{made} {sent.stderr}")
    fleet.insist("PATCH", "/v1/machines/m", {"idle_timeout_ms": 1000})
    state = lambda: fleet.insist("GET", "/v1/machines/m").json["state"]
    given(until(lambda: state() != "running", 30), "the machine did not fall asleep")
    slept = state()
    reached = until(lambda: fleet.sh("m", "python3 -", input=TRY).returncode == 0, 20, every=3)
    left = subprocess.run(["ss", "-Htn", "dport", "=", "9000"], capture_output=True, text=True).stdout.count("ESTAB")
    verdict(reached, f"after 256 resets and a sleep ({slept}), the host has {left} of the connections, "
                     f"and the guest {'reaches' if reached else 'cannot reach'} another server")
