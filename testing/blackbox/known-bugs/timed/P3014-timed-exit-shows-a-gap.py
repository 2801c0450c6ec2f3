"""`x-webhook-exit`: a planned exit leaves `gap_unix_ms` unchanged. This is a race, which shows in about half its runs."""

import os
import socket
import subprocess
import sys
import threading
import time

from rig import PORT, TOKEN, Fleet, given, until, verdict

RECEIVER = r'''
import http.server, json, os, sys
class Handler(http.server.BaseHTTPRequestHandler):
    log_message = lambda *_: None
    def do_POST(self):
        kind, is_up = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["type"], os.path.exists(sys.argv[1])
        self.send_response(200 if is_up else 500), self.send_header("Content-Length", "0"), self.end_headers()
        is_up and print(kind)
server = http.server.HTTPServer(("0.0.0.0", 80), Handler, bind_and_activate=False)
server.socket.bind(("0.0.0.0", 80)), server.server_activate(), print()
server.serve_forever()
'''
with Fleet(bucket_flags=("--get-ms", "550", "--put-ms", "550"), host_flags=("--exit-within-s", "9")) as fleet:
    receiver, posts = subprocess.Popen(["unshare", "--net", sys.executable, "-uc", RECEIVER, fleet.dir / "up"], stdout=subprocess.PIPE, text=True), []
    receiver.stdout.readline()
    threading.Thread(target=lambda: [posts.append(line.strip()) for line in receiver.stdout], daemon=True).start()
    subprocess.run(f"""set -e; ip link add near type veth peer name far netns {receiver.pid}
        ip address add 203.0.113.1/24 dev near; ip link set near up
        nsenter --net -t {receiver.pid} sh -c 'ip address add 203.0.113.2/24 dev far; ip link set far up'""", shell=True, check=True)
    fleet.start(2)
    given(fleet.insist("POST", "/v1/webhooks", {"name": "w", "url": "http://203.0.113.2/"}).status == 201, "no webhook")
    owner = int(fleet.insist("POST", "/v1/machines", {"name": "m"}).json["host"][1:])
    given(fleet.insist("POST", "/count", to="m").status == 200, "no wake"), time.sleep(3)
    if not os.environ.get("CONTROL"):
        client = socket.create_connection((fleet.ip(owner), PORT))
        client.sendall(f"PUT /disk/0 HTTP/1.1\r\nHost: m.localhost\r\nRoost-Token: {TOKEN}\r\nContent-Length: 4096000\r\n\r\n".encode() + bytes(9999))
    time.sleep(1)
    status = fleet.terminate(owner)
    (fleet.dir / "up").touch()
    came = until(lambda: "machine.created" in posts, 40)
    print("at first:", fleet.insist("GET", "/v1/webhooks/w").json["delivery"]), time.sleep(25)
    delivery = fleet.insist("GET", "/v1/webhooks/w").json["delivery"]
    verdict(came and not delivery["given_up"] and not delivery["gap_unix_ms"], f"the host exited with {status}; the receiver has {posts}; the webhook's status has {delivery}")
