"""`quotas`: a project that stays far below its `max_stored_mib` gets no 429 as one of its builds ends."""

import gzip
import hashlib
import http.server
import io
import json
import os
import tarfile
import threading
import time

from rig import Fleet, Proxy, given, until, verdict

REGISTRY, OCI, BLOBS = "127.9.3.1:5000", "application/vnd.oci.image.", {}

def digest(blob):
    return "sha256:" + hashlib.sha256(blob).hexdigest()



def push(name, files):
    with tarfile.open(fileobj=(plain := io.BytesIO()), mode="w") as tar:
        for path, data in files.items():
            member = tarfile.TarInfo(path)
            member.size, member.mode = len(data), 0o755
            tar.addfile(member, io.BytesIO(data))
    config = json.dumps({"architecture": "amd64", "os": "linux", "rootfs": {"type": "layers", "diff_ids": [digest(plain.getvalue())]}}).encode()

    def blob(kind, it):
        return {"mediaType": OCI + kind, "digest": digest(BLOBS.setdefault(digest(it), it)), "size": len(it)}

    BLOBS[name] = json.dumps({"schemaVersion": 2, "config": blob("config.v1+json", config),
                              "layers": [blob("layer.v1.tar+gzip", gzip.compress(plain.getvalue(), 1))]}).encode()
    return f"{REGISTRY}/app:{name}"


class Registry(http.server.BaseHTTPRequestHandler):
    protocol_version, log_message = "HTTP/1.1", lambda *_: None

    def do_GET(self):
        body = BLOBS.get(self.path.split("/")[-1], b"{}")
        self.send_response(200), self.send_header("Content-Length", len(body)), self.end_headers(), self.wfile.write(body)


with Fleet(linux=True, bucket_flags=("--get-ms", "10", "--put-ms", "20"), host_flags=("--registry-allow", REGISTRY)) as fleet:
    (server := http.server.ThreadingHTTPServer(("127.9.3.1", 5000), Registry)).handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    proxy = Proxy()
    proxy.rule = lambda method, path, body, send: time.sleep(0.5 * (method == "GET" and "project" in path and "acme" in path)) or send()
    given(fleet.start_host(0, endpoint=proxy.endpoint), "no host")
    quota = 400 if os.environ.get("CONTROL") else 150
    given(fleet.insist("POST", "/v1/projects", {"name": "acme", "max_stored_mib": quota}).status == 201, "no project")
    token = fleet.insist("POST", "/v1/tokens", {"project": "acme"}).json["token"]
    fleet.start_host(1)
    begun = fleet.insist("POST", "/v1/images", {"name": "a", "from": push("a", {"data": os.urandom(20 << 20)})}, token=token, via=0).json["build"]
    state, replies = "building", []

    def client(name):
        while state == "building":
            replies.append(fleet.call("POST", "/v1/volumes", {"name": name, "size_mib": 1}, token=token, via=1))
            fleet.call("DELETE", f"/v1/volumes/{name}", token=token, via=1), time.sleep(0.1)

    clients = [threading.Thread(target=client, args=(it,), daemon=True) for it in "vw"]
    [it.start() for it in clients]
    until(lambda: fleet.insist("GET", f"/v1/builds/{begun}").json["state"] != "building", 200, 0.5)
    state = fleet.insist("GET", f"/v1/builds/{begun}").json["state"]
    given(state == "ready", "no image")
    [it.join() for it in clients]
    mib, refused = fleet.insist("GET", "/v1/usage", token=token).json["stored_bytes"] >> 20, [it for it in replies if it.status == 429]
    given(mib + 20 < quota, f"the image has {mib} MiB")
    verdict(not refused, f"with an image of {mib} MiB and a quota of {quota}, {len(refused)} of {len(replies)} creates of a volume of 1 MiB were refused: {refused[:1]}")
