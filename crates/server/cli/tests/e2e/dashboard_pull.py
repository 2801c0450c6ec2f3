"""A project pulls the tar argv[3] from a registry, whose listening socket is the input. See linux/dashboard.rs."""

import gzip
import hashlib
import json
import socket
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from dashboard_tab import URL, open_tab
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
    token = tab.api("POST", "tokens", project="acme")["token"]
    tab.sign_in(token)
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

    def tag():
        answer = page.request.post(
            URL + "templates/tags", data={"target": "app", "tags": ["v1"]}, headers={"X-API-Key": token}
        )
        assert answer.ok, answer.text()

    def replace():
        tab.api("DELETE", f"images/{name}")
        tag()

    # A tag is the quickest way to another image, and it has the same build as the last.
    tag()
    [name] = [it["name"] for it in tab.api("GET", "images")["images"] if it["template"] == "app:v1"]
    tab.follow("Images")
    delete = tab.row("images", "app:v1ready").get_by_role("button")
    shown = delete.element_handle()
    with tab.question("Delete the image", meanwhile=replace):
        shown.press("Enter")
    tab.expect_notice("another has its name")
    assert tab.api("GET", f"images/{name}")["ready"]
    tab.until("(button) => !button.isConnected", shown)
    with tab.question("Delete the image"):
        delete.press("Enter")
    tab.refresh("images")
    expect(page.locator("#images td:first-child")).to_have_text(["app", "base"])
