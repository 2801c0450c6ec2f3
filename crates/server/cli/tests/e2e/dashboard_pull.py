"""A project pulls the tar argv[3] from a registry, whose listening socket is the input. See linux/dashboard.rs."""

import gzip
import hashlib
import json
import socket
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from dashboard_tab import open_tab
from playwright.sync_api import expect

TLS_HANDSHAKE = b"\x16"
served = {"": ("application/json", b"{}")}


def digest(data):
    return "sha256:" + hashlib.sha256(data).hexdigest()


def blob(kind, data):
    kind = "application/vnd.oci.image." + kind
    served[digest(data)] = (kind, data)
    return {"mediaType": kind, "digest": digest(data), "size": len(data)}


class Registry(BaseHTTPRequestHandler):
    def handle(self):
        if self.rfile.peek(1).startswith(TLS_HANDSHAKE):
            self.wfile.write(b"HTTP/1.0 400 Bad Request\r\n\r\n")
        else:
            super().handle()

    def do_GET(self):
        kind, data = served[self.path.rsplit("/", 1)[1]]
        self.send_response(200)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)


root = Path(sys.argv[3]).read_bytes()
settings = {"os": "linux", "architecture": "amd64", "rootfs": {"type": "layers", "diff_ids": [digest(root)]}}
config, layer = blob("config.v1+json", json.dumps(settings).encode()), blob("layer.v1.tar+gzip", gzip.compress(root, 1))
manifest = blob("manifest.v1+json", json.dumps({"schemaVersion": 2, "config": config, "layers": [layer]}).encode())
served["latest"] = served[manifest["digest"]]
registry = ThreadingHTTPServer(None, Registry, bind_and_activate=False)
registry.socket = socket.socket(fileno=0)
threading.Thread(target=registry.serve_forever, daemon=True).start()

with open_tab() as tab:
    page, (host, port) = tab.page, registry.socket.getsockname()
    tab.api("POST", "projects", name="acme")
    tab.sign_in(tab.api("POST", "tokens", project="acme")["token"])
    tab.follow("Images")
    page.get_by_label("New image's name").fill("app")
    page.get_by_label("Reference in a registry").fill(f"{host}:{port}/app")
    tab.press("Pull")
    expect(page.locator("#build-title")).to_have_text("The build of app ready")
    expect(page.locator("#images td:first-child")).to_have_text(["app", "base"])
    expect(page.locator("#images td:last-child")).to_have_text(["LogDelete", ""])

    tab.follow("Fleet")
    page.get_by_label("Image", exact=True).fill("app")
    tab.press("Create")
    expect(page.locator("#machines").get_by_role("cell", name="app", exact=True)).to_be_visible()
