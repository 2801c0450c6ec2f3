#!/usr/bin/env python3
"""`converge`: every host lists a machine that has been imported.

The bucket of a running fleet loses a machine's log. The operator deletes its intent record, and imports the machine.
Its new log begins before the row that the replicas have for the old one, so it is listed only some minutes later.
"""
import hmac, re, sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *


def s3(fleet, method, key="", query=""):
    """A signed call on the bucket itself."""
    stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = {"host": f"{BUCKET}:{PORT}", "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": stamp}
    path, scope, names = f"/roost/{key}".rstrip("/"), f"{stamp[:8]}/us-east-1/s3/aws4_request", ";".join(headers)
    request = "\n".join([method, path, query, *(f"{k}:{v}" for k, v in headers.items()), "", names, "UNSIGNED-PAYLOAD"])
    key = ("AWS4" + SECRETS["AWS_SECRET_ACCESS_KEY"]).encode()
    for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}"]:
        key = hmac.digest(key, part.encode(), "sha256")
    headers["Authorization"] = f"AWS4-HMAC-SHA256 Credential=rig/{scope}, SignedHeaders={names}, Signature={key.hex()}"
    return fleet.exchange("bucket", method, f"{path}?{query}".rstrip("?"), None, headers)


with Fleet() as fleet:
    fleet.start(2)
    given(fleet.insist("POST", "/v1/machines", {"name": "vole", "public": True}).status == 201, "no machine")
    backup = str(fleet.dir / "vole.tar")
    given(fleet.cli("export", backup, "vole", *fleet.store).returncode == 0, "no export")
    given(fleet.insist("PATCH", "/v1/machines/vole", {"public": False}).status == 200, "it is still public")
    for _ in range(3):
        owner = fleet.owner("vole")
        fleet.terminate(owner), fleet.start_host(owner)
    owner = fleet.owner("vole")
    time.sleep(2)
    for key in re.findall("<Key>(.*?)</Key>", s3(fleet, "GET", query="list-type=2").body.decode()):
        if "vole" in key:
            given(s3(fleet, "DELETE", key).status == 204, "the bucket refused a delete")
    fleet.kill(owner), fleet.start_host(owner)
    imported = fleet.cli("import", backup, *fleet.store)
    given(imported.returncode == 0, imported.stderr)

    def listed():
        lists = [fleet.call("GET", "/v1/machines", via=host).json["machines"] for host in fleet.hosts]
        return [[machine["public"] for machine in machines] for machines in lists]

    verdict(until(lambda: listed() == [[True]] * 2, 45, every=3), f"whether it is public is listed as {listed()}")
