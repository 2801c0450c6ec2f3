#!/usr/bin/env python3
"""`RUN useradd -u 1000 app` fails on an image that has no such account, and so does `RUN useradd user`.

These are among the commonest lines of Dockerfiles. Docker builds them, and docs/reference/images.md lists no such difference.

Cause: `add_accounts` in crates/guest/init/src/first_boot.rs adds Roost's `user`, with the first free id from 1000, when the guest
for the first step boots. That is before the steps, and not when the finished image boots.

CONTROL=1 asks for the id 1500.
"""

import gzip
import hashlib
import http.server
import io
import json
import os
import re
import subprocess
import tarfile
import threading

from rig import Fleet, given, verdict

ADDRESS = "127.9.253.1:5000"
with Fleet(linux=True, host_flags=("--registry-allow", ADDRESS)) as fleet:
    programs = ["/bin/sh", "/usr/sbin/useradd"]
    libraries = re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", *programs], text=True))
    with tarfile.open(fileobj=(layer := io.BytesIO()), mode="w", dereference=True) as tar:
        for path in {*programs, *libraries}:
            tar.add(path)
        for path, data in [("etc/passwd", b"root:x:0:0::/root:/bin/sh\n"), ("etc/group", b"root:x:0:\n")]:
            (member := tarfile.TarInfo(path)).size = len(data)
            tar.addfile(member, io.BytesIO(data))
    digest, blobs = (lambda data: "sha256:" + hashlib.sha256(data).hexdigest()), {"": b"{}"}

    def blob(kind, data):
        blobs[digest(data)] = data
        return {"mediaType": "application/vnd.oci.image." + kind, "digest": digest(data), "size": len(data)}

    config = {
        "os": "linux",
        "architecture": "amd64",
        "rootfs": {"type": "layers", "diff_ids": [digest(layer.getvalue())]},
    }
    blobs["latest"] = json.dumps(
        {
            "schemaVersion": 2,
            "config": blob("config.v1+json", json.dumps(config).encode()),
            "layers": [blob("layer.v1.tar+gzip", gzip.compress(layer.getvalue(), 1))],
        }
    ).encode()

    class Registry(http.server.BaseHTTPRequestHandler):
        timeout, log_message = 1, lambda *_: None

        def do_GET(self):
            data = blobs[self.path.rsplit("/", 1)[1]]
            (
                self.send_response(200),
                self.send_header("Content-Length", len(data)),
                self.end_headers(),
                self.wfile.write(data),
            )

    server = http.server.ThreadingHTTPServer((ADDRESS.split(":")[0], 5000), Registry)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    fleet.start(1)
    text = f"FROM {ADDRESS}/slim\nRUN useradd -u {1500 if os.environ.get('CONTROL') else 1000} app\nUSER app\n"
    made = fleet.cli("image", "build", "app", "-f", "-", fleet.dir, input=text, timeout=300)
    given("[1/2]" in made.stderr, made.stderr)
    verdict(
        made.returncode == 0,
        f"on an image whose only account is root, the build exited with {made.returncode}: {made.stderr.splitlines()[-1]}",
    )
