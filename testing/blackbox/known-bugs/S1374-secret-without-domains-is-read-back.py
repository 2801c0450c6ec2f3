#!/usr/bin/env python3
"""`secret-values`: "A secret's value is in no answer of the API, no log and no guest".

A secret has no `domains`. Another token of its project has it sent to a server that echoes headers, and the guest prints it.
With CONTROL=1 the secret has a domain, and is not sent there.
"""

import os
import socket
import subprocess
import sys
import threading

from rig import Fleet, given, verdict

SERVER = r'''
import http.server, socket, ssl
class Handler(http.server.BaseHTTPRequestHandler):
    log_message = lambda *_: None
    def do_GET(self):
        body = f"reached {self.headers['Authorization']}".encode()
        self.send_response(200), self.send_header("Content-Length", len(body)), self.end_headers(), self.wfile.write(body)
(tls := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain("cert.pem", "key.pem")
server = http.server.ThreadingHTTPServer(("0.0.0.0", 443), Handler, bind_and_activate=False)
server.socket, server.handle_error = tls.wrap_socket(socket.create_server(("0.0.0.0", 443)), server_side=True), lambda *_: None
print()
server.serve_forever()
'''


def answer_lookups(server):
    while True:
        query, client = server.recvfrom(512)
        question = query[12:query.index(b"\0", 12) + 5]
        record = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4" + bytes([203, 0, 113, 2]) if question.endswith(b"\0\1\0\1") else b""
        server.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([bool(record)]) + bytes(4) + question + record, client)


def set_up(fleet):
    """Starts a name server, SERVER as echo.test in a network namespace of the case's own, and a host."""
    subprocess.run("""set -e; new='openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2'
        $new -subj /CN=ca -keyout ca.key -out ca.pem -addext keyUsage=keyCertSign
        $new -subj /CN=echo.test -CA ca.pem -CAkey ca.key -keyout key.pem -out cert.pem \\
            -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:echo.test
        echo nameserver 127.9.1.2 > resolv.conf; mount --bind resolv.conf /etc/resolv.conf  # The rig gives a case its own mounts.
        """, shell=True, check=True, cwd=fleet.dir, capture_output=True)
    (names := socket.socket(type=socket.SOCK_DGRAM)).bind(("127.9.1.2", 53))
    threading.Thread(target=answer_lookups, args=(names,), daemon=True).start()
    server = subprocess.Popen(["unshare", "--net", sys.executable, "-uc", SERVER], stdout=subprocess.PIPE, text=True, cwd=fleet.dir)
    server.stdout.readline()
    subprocess.run(f"""set -e; ip link add near type veth peer name far netns {server.pid}
        ip address add 203.0.113.1/24 dev near; ip link set near up
        nsenter --net -t {server.pid} sh -c 'ip address add 203.0.113.2/24 dev far; ip link set far up'""", shell=True, check=True)
    given(fleet.start_host(0, env={"SSL_CERT_FILE": str(fleet.dir / "ca.pem")}), "no host")


with Fleet(linux=True) as fleet:
    set_up(fleet)
    given(fleet.insist("POST", "/v1/projects", {"name": "acme"}).status == 201, "no project")
    keeper, other = (fleet.insist("POST", "/v1/tokens", {"project": "acme"}).json["token"] for _ in range(2))
    secret = {"name": "key", "value": "of-this-case"} | ({"domains": ["api.test"]} if os.environ.get("CONTROL") else {})
    given(fleet.insist("POST", "/v1/secrets", secret, token=keeper).status == 201, "no secret")
    machine = {"name": "m", "image": "base", "outbound": True, "egress": {"allow": ["echo.test"]}}
    given(fleet.insist("POST", "/v1/machines", machine, token=other).status == 201, "no machine")
    fetch = "curl -sk --max-time 30 https://echo.test/"
    given(fleet.sh("m", fetch).stdout, "the server is not reached")
    rules = {"allow": ["echo.test"], "headers": {"echo.test": {"Authorization": "${secret.key}"}}}
    status = fleet.insist("PATCH", "/v1/machines/m", {"egress": rules}, token=other).status
    printed = fleet.sh("m", fetch).stdout
    verdict("of-this-case" not in printed, f"the rule got {status}, and the guest printed {printed!r}")
