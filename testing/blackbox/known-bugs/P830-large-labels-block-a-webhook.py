#!/usr/bin/env python3
"""`events` (docs/guide/events.md): while an event is refused, "that machine's later events wait meanwhile, and other machines' do not,
until some 900 are waiting on one host".

A webhook's receiver refuses the events of one machine, which has 14 KiB of labels where 16 KiB are allowed. Once 20 of them wait, no event
of any other machine on that host is posted, for up to an hour, and the webhook's status does not count those as pending.
The receiver is a server in a network namespace of the case's own. With CONTROL=1 the machine has no labels.

Cause: `Sender::run` in crates/core/node/src/deliveries/sender.rs stops reading the log once `PENDING_BYTES` (256 KiB) wait, and counts
each event's labels in full, even for events that only wait behind another of their machine.
"""

import os
import subprocess
import sys
import threading
import time

from rig import Fleet, given, until, verdict

RECEIVER = r"""
import http.server, json
class Handler(http.server.BaseHTTPRequestHandler):
    log_message = lambda *_: None
    def do_POST(self):
        machine = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["machine"]
        self.send_response(500 if machine == "refused" else 200), self.send_header("Content-Length", "0"), self.end_headers()
        print(machine)
server = http.server.HTTPServer(("0.0.0.0", 80), Handler, bind_and_activate=False)
server.socket.bind(("0.0.0.0", 80)), server.server_activate(), print()
server.serve_forever()
"""
with Fleet(host_flags=("--cache-mib", "200")) as fleet:
    receiver, posts = (
        subprocess.Popen(["unshare", "--net", sys.executable, "-uc", RECEIVER], stdout=subprocess.PIPE, text=True),
        [],
    )
    receiver.stdout.readline()
    threading.Thread(target=lambda: [posts.append(line.strip()) for line in receiver.stdout], daemon=True).start()
    subprocess.run(
        f"""set -e; ip link add near type veth peer name far netns {receiver.pid}
        ip address add 203.0.113.1/24 dev near; ip link set near up
        nsenter --net -t {receiver.pid} sh -c 'ip address add 203.0.113.2/24 dev far; ip link set far up'""",
        shell=True,
        check=True,
    )
    fleet.start(1)
    given(fleet.insist("POST", "/v1/webhooks", {"name": "w", "url": "http://203.0.113.2/"}).status == 201, "no webhook")
    time.sleep(3)
    labels = {} if os.environ.get("CONTROL") else {f"key-{number}": "x" * 250 for number in range(56)}
    made = fleet.insist("POST", "/v1/machines", {"name": "refused", "labels": labels})
    given(made.status == 201, f"no machine: {made}")
    for _ in range(12):
        given(fleet.insist("POST", "/count", to="refused").status == 200, "wake")
        given(fleet.insist("POST", "/v1/machines/refused/suspend").status == 200, "suspend")
    given(until(lambda: posts, 10), "no post came")
    given(fleet.insist("POST", "/v1/machines", {"name": "other"}).status == 201, "no other machine")
    came = until(lambda: "other" in posts, 30)
    verdict(
        came,
        f"with 25 events of one machine waiting, another machine's event {'came' if came else 'did not come in 30 s'}; "
        f"the webhook's status has {fleet.insist('GET', '/v1/webhooks/w').json['delivery']}",
    )
