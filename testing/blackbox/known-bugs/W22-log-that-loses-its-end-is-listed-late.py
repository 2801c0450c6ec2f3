#!/usr/bin/env python3
"""`converge`: every host lists a machine that is running, and a public one needs no token.

The bucket loses the last generations of a machine's log, and its host dies. The log still holds the machine, but ends
before its row. The row is withdrawn, and hides the machine's next rows for some minutes. CONTROL=1 loses nothing.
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
    def keys():
        listing = s3(fleet, "GET", query="list-type=2&prefix=machines%2F").body.decode()
        return set(re.findall("<Key>(.*?)</Key>", listing))

    def seen():
        lists = [fleet.call("GET", "/v1/machines", via=host).json["machines"] for host in fleet.hosts]
        answers = [fleet.call("GET", "/", to="vole", via=host, token="").status for host in fleet.hosts]
        return [len(machines) for machines in lists], answers

    fleet.start(2)
    given(fleet.insist("POST", "/v1/machines", {"name": "vole", "public": True}).status == 201, "no machine")
    early = keys()
    for _ in range(4):
        owner = fleet.owner("vole")
        fleet.terminate(owner), fleet.start_host(owner)
    owner = fleet.owner("vole")
    time.sleep(2)
    with fleet.frozen(owner):
        for key in [] if os.environ.get("CONTROL") else keys() - early:
            given(s3(fleet, "DELETE", key).status == 204, "the bucket refused a delete")
        fleet.kill(owner, power_cut=True)
    fleet.start_host(owner)
    until(lambda: "no longer listing" in fleet.log(0) + fleet.log(1), 20)
    given(fleet.insist("POST", "/count", to="vole").status == 200, "the machine does not run")
    is_right = until(lambda: seen() == ([1, 1], [200, 200]), 15, every=1)
    verdict(is_right, "the hosts list %s machines, and a request with no token gets %s" % seen())
