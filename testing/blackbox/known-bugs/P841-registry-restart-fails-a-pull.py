#!/usr/bin/env python3
"""W509's fix: a pull's call that is cut "is made up to four times", over 3.5 s. A registry that restarts for 1 s still fails the build.

Cause: `Session::retried` (crates/vm/image/src/registry/session.rs) replaces the error with the proxy's complaint, which is never
`Passing`. So a connection that is refused is final, as if the operator's rules had forbidden it.

With CONTROL=1 the layer is cut in the same way, but the registry goes on listening.
"""

import gzip
import hashlib
import http.server
import io
import json
import os
import tarfile
import threading

from rig import Fleet, given, until, verdict

REGISTRY, OCI = "127.9.3.1:5000", "application/vnd.oci.image."
with tarfile.open(fileobj=(plain := io.BytesIO()), mode="w") as tar:
    (member := tarfile.TarInfo("data")).size = 200_000
    tar.addfile(member, io.BytesIO(os.urandom(member.size)))


def digest(blob):
    return "sha256:" + hashlib.sha256(blob).hexdigest()


def describe(kind, blob):
    return {"mediaType": OCI + kind, "digest": digest(blob), "size": len(blob)}


LAYER = gzip.compress(plain.getvalue())
CONFIG = json.dumps(
    {"architecture": "amd64", "os": "linux", "rootfs": {"type": "layers", "diff_ids": [digest(plain.getvalue())]}}
).encode()
MANIFEST = json.dumps(
    {
        "schemaVersion": 2,
        "mediaType": OCI + "manifest.v1+json",
        "config": describe("config.v1+json", CONFIG),
        "layers": [describe("layer.v1.tar+gzip", LAYER)],
    }
).encode()


def error(code):
    return json.dumps({"errors": [{"code": code, "message": code.lower()}]}).encode()


restarted = threading.Event()


class Registry(http.server.BaseHTTPRequestHandler):
    protocol_version, log_message = "HTTP/1.1", lambda *_: None

    def answer(self, status, body, headers=None):
        if headers is None:
            headers = {}
        self.send_response(status)
        for header in {"Content-Length": len(body), **headers}.items():
            self.send_header(*header)
        self.end_headers(), self.wfile.write(body)

    def do_GET(self):
        if digest(LAYER) in self.path and not restarted.is_set():
            restarted.set()
            if not os.environ.get("CONTROL"):
                self.server.shutdown(), self.server.socket.close()
                threading.Timer(1, serve).start()
            self.close_connection = True
            return self.answer(200, LAYER[:1000], {"Content-Length": len(LAYER)})
        if "/manifests/" in self.path:
            return self.answer(200, MANIFEST, {"Content-Type": OCI + "manifest.v1+json"})
        self.answer(200, LAYER if digest(LAYER) in self.path else CONFIG)


def pull(fleet, name):
    begun = fleet.insist(
        "POST",
        "/v1/images",
        {"name": name, "from": f"{REGISTRY}/{name}:v1", "username": "robot", "password": "is-right"},
    )

    def read():
        return fleet.insist("GET", f"/v1/builds/{begun.json['build']}").json

    given(until(lambda: read()["state"] in ("ready", "failed"), 200, 0.5), "the pull never ended")
    return read()["error"]


def serve():
    (server := http.server.ThreadingHTTPServer(("127.9.3.1", 5000), Registry)).handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


with Fleet(linux=True, host_flags=("--registry-allow", REGISTRY)) as fleet:
    serve()
    fleet.start(1)
    failure = pull(fleet, "app")
    verdict(not failure, f"the pull's error was {failure!r}")
