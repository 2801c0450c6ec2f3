#!/usr/bin/env python3
"""A rolling restart behind HAProxy with the guide's settings fails no request. Since L654's fix it fails those of httpx in HTTP/2.

Cause: in TCP mode clients meet a leaving host's own shutdown of HTTP/2, which is hyper's GOAWAY followed by a PING. httpx's `h2`
takes no frame after a GOAWAY, so it fails the connection's current or next request. HAProxy's HTTP mode hid that from clients,
and `is_leaving` (crates/server/listener/src/lib.rs) helps only HTTP/1.

With CONTROL=1 the clients speak HTTP/1.1. GUIDE names another version of the guide.
"""

import os
import sys

try:
    import httpx
except ImportError:
    os.execv(".tools/venv/bin/python", [".tools/venv/bin/python", "-B", *sys.argv])
import collections
import contextlib
import http.client
import json
import re
import ssl
import subprocess
import threading
import time
from pathlib import Path

from rig import PORT, TOKEN, Fleet, Reply, given, now, until, verdict

GUIDE = Path(os.environ.get("GUIDE", "docs/guide/running-a-fleet.md")).read_text()
DOMAIN, BALANCER = "machines.example.com", "127.9.1.1"


class Site(Fleet):
    """Three hosts with TLS, and HAProxy with the guide's own settings. It connects to them from 127.0.0.1."""

    def open(self):
        self.pem = pem = str(self.dir / "wildcard.pem")
        names = f"subjectAltName=DNS:*.{DOMAIN},IP:{BALANCER}," + ",".join(f"IP:{self.ip(host)}" for host in range(3))
        Path(pem).write_bytes(
            subprocess.run(
                [
                    "openssl",
                    "req",
                    "-x509",
                    "-newkey",
                    "rsa:2048",
                    "-nodes",
                    "-keyout",
                    "-",
                    "-subj",
                    "/CN=roost",
                    "-addext",
                    names,
                    "-addext",
                    "basicConstraints=CA:FALSE",
                ],
                capture_output=True,
                check=True,
            ).stdout
        )
        self.tls = ssl.create_default_context(cafile=pem)
        trusted = ("--trusted-proxies", "127.0.0.1/32") if "    mode http\n" in GUIDE else ()
        self.host_flags = ("--tls-cert", pem, "--tls-key", pem, "--domain", DOMAIN, "--linger-s", "4", *trusted)
        self.start(3)
        settings = GUIDE.split("```haproxy\n")[1].split("```")[0].replace(" :443 ", f" {BALANCER}:443 ")
        settings = re.sub(r"192\.0\.2\.(\d+):443", lambda it: f"{self.ip(int(it[1]) - 17)}:{PORT}", settings)
        (self.dir / "haproxy.cfg").write_text(
            settings.replace("/etc/haproxy/wildcard.pem", pem).replace("@system-ca", pem)
        )
        subprocess.Popen([".tools/bin/haproxy", "-db", "-q", "-n", "200", "-f", self.dir / "haproxy.cfg"])
        given(until(lambda: self.exchange(BALANCER, "GET", "/healthz").status == 200, 20), "HAProxy did not start")

    def exchange(self, via, method, path, body=None, headers=(), timeout=30):
        if via == "bucket":
            return super().exchange(via, method, path, body, headers, timeout)
        address, headers, sent = (via, 443) if via == BALANCER else (self.ip(via), PORT), dict(headers), now()
        if "Host" in headers:
            headers["Host"] = headers["Host"].replace("localhost", DOMAIN)
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body), "application/json"
        connection = http.client.HTTPSConnection(
            *address, timeout=timeout, context=self.tls, source_address=("127.9.2.2", 0)
        )
        with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(connection):
            connection.request(method, path, body, headers)
            answer = connection.getresponse()
            return Reply(via, sent, answer.status, {k.lower(): v for k, v in answer.getheaders()}, answer.read())
        return Reply(via, sent, -1)


def load(name):
    client = httpx.Client(
        http2=not os.environ.get("CONTROL"), verify=ssl.create_default_context(cafile=fleet.pem), timeout=30
    )
    while not stop.wait(0.02):
        try:
            seen.append(
                client.post(
                    f"https://{BALANCER}/count", headers={"Host": f"{name}.{DOMAIN}", "Roost-Token": TOKEN}
                ).status_code
            )
        except httpx.HTTPError as error:
            seen.append(repr(error)[:100])


with Site() as fleet:
    fleet.open()
    seen, stop = [], threading.Event()
    for name in "abcd":
        given(fleet.insist("POST", "/v1/machines", {"name": name}).status == 201, "create")
        threading.Thread(target=load, args=[name], daemon=True).start()
    for host in range(3):
        time.sleep(3)
        given(fleet.terminate(host) == 0 and fleet.start_host(host), "restart")
    time.sleep(1), stop.set()
    verdict(set(seen) == {200}, f"the POSTs got {dict(collections.Counter(seen))}")
