#!/usr/bin/env python3
"""`only-cache`: a host keeps its cache within `--cache-mib`. While it makes an image, it does not.

A registry sends all but the end of a layer that is larger than the cache, so the build's files stay to be measured.
"""

import contextlib
import hashlib
import json
import os
import tarfile
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from rig import Fleet, given, until, verdict

MIB, CACHE_MIB = 1 << 20, 64
LAYER_MIB = 2 * CACHE_MIB
OCI = "application/vnd.oci.image"
blobs: dict[str, bytes] = {}


def publish(kind: str, content: bytes) -> dict[str, object]:
    digest = "sha256:" + hashlib.sha256(content).hexdigest()
    blobs[digest] = content
    return {"mediaType": f"{OCI}.{kind}", "digest": digest, "size": len(content)}


class Registry(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        content = blobs.get(self.path.rsplit("/", 1)[1], b"{}")
        self.send_response(200)
        self.send_header("Content-Type", f"{OCI}.manifest.v1+json")
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        if len(content) < MIB:
            self.wfile.write(content)
        else:
            self.wfile.write(content[:-1])
            self.rfile.read()


def used_mib(cache: Path, pid: int) -> int:
    """The room that the files in `cache` take, with those that are open and have no name."""
    blocks = {}
    for path in [*cache.rglob("*"), *Path(f"/proc/{pid}/fd").iterdir()]:
        with contextlib.suppress(OSError):
            if path.resolve().is_relative_to(cache.resolve()):
                stat = path.stat()
                blocks[stat.st_ino] = stat.st_blocks
    return sum(blocks.values()) * 512 // MIB


with Fleet(linux=True, host_flags=("--cache-mib", str(CACHE_MIB))) as fleet:
    entry = tarfile.TarInfo("large")
    entry.size = LAYER_MIB * MIB
    layer = publish("layer.v1.tar", entry.tobuf() + os.urandom(entry.size) + bytes(1024))
    about = {"architecture": "amd64", "os": "linux", "rootfs": {"type": "layers", "diff_ids": [layer["digest"]]}}
    config = publish("config.v1+json", json.dumps(about).encode())
    manifest = {"schemaVersion": 2, "mediaType": f"{OCI}.manifest.v1+json", "config": config, "layers": [layer]}
    blobs["latest"] = json.dumps(manifest).encode()
    registry = ThreadingHTTPServer(("127.0.0.1", 0), Registry)
    threading.Thread(target=registry.serve_forever, daemon=True).start()

    address = f"127.0.0.1:{registry.server_port}"
    given(fleet.start_host(0, "--registry-allow", address), "the host did not start")
    body = {"name": "large", "from": f"{address}/large:latest"}
    reply = fleet.insist("POST", "/v1/images", body)
    given(reply.status == 202, f"no build: {reply}")
    sizes_mib = []

    def is_over_or_refused() -> bool:
        sizes_mib.append(used_mib(fleet.dir / "cache-0", fleet.processes[0].pid))
        return sizes_mib[-1] >= LAYER_MIB or fleet.insist("GET", "/v1/images/large").json["state"] == "failed"

    given(until(is_over_or_refused, 500), "the layer was neither taken nor refused")
    peak_mib = max(sizes_mib)
    verdict(peak_mib <= CACHE_MIB, f"the cache's folder took {peak_mib} MiB with --cache-mib {CACHE_MIB}")
