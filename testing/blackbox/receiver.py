"""A webhook's receiver for a case. It answers 500 until it is told to recover.

A webhook may not reach loopback, so the receiver has a network of its own, joined to the case's. Make the Fleet first.
"""

import subprocess
import sys
import threading

from rig import Fleet, given

SERVER = """
import http.server, json, os, sys
class Handler(http.server.BaseHTTPRequestHandler):
    log_message = lambda *_: None
    def do_POST(self):
        event = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        status = 200 if os.path.exists(sys.argv[1]) else 500
        if status == 200:
            print(event["id"])
        self.send_response(status), self.send_header("Content-Length", "0"), self.end_headers()
server = http.server.HTTPServer(("0.0.0.0", 80), Handler, bind_and_activate=False)
server.request_queue_size = 512
server.socket.bind(("0.0.0.0", 80)), server.server_activate(), print("listening")
server.serve_forever()
"""


class Receiver:
    """`taken` has the id of each event that it has answered with 200, as often as it has."""

    url = "http://203.0.113.2/"

    def __init__(self, fleet: Fleet) -> None:
        self.taken: list[str] = []
        self._mark = fleet.dir / "receiver-has-recovered"
        command = ["unshare", "--net", sys.executable, "-uc", SERVER, self._mark]
        self._server = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        given(self._server.stdout.readline(), "the receiver did not start")
        threading.Thread(target=self._listen, daemon=True).start()
        link = f"""set -e; ip link add near type veth peer name far netns {self._server.pid}
            ip address add 203.0.113.1/24 dev near; ip link set near up
            nsenter --net -t {self._server.pid} sh -c 'ip address add 203.0.113.2/24 dev far; ip link set far up'"""
        subprocess.run(link, shell=True, check=True)

    def _listen(self) -> None:
        for line in self._server.stdout:
            self.taken.append(line.strip())

    def recover(self) -> None:
        self._mark.touch()
