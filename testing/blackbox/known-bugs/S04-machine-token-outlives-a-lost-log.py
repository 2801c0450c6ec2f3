#!/usr/bin/env python3
"""`token-life`: every token ends with the machine that it was for, though the name is used again.

A token is made before its machine. The bucket loses that machine's whole log. The operator deletes its intent record by
hand, and does not revoke the token, though `roost fsck` says to.
The next machine of that name begins at the first epoch again, and the old token opens it.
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
    fleet.start(1)
    token = fleet.insist("POST", "/v1/tokens", {"machines": ["vole"], "expires_in_s": 3600}).json["token"]
    given(fleet.insist("POST", "/v1/machines", {"name": "vole"}).status == 201, "no machine")
    fleet.terminate(0)
    for key in re.findall("<Key>(.*?)</Key>", s3(fleet, "GET", query="list-type=2").body.decode()):
        if "vole" in key:
            given(s3(fleet, "DELETE", key).status == 204, "the bucket refused a delete")
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "vole"}).status == 201, "no second machine")
    reply = fleet.insist("POST", "/count", to="vole", token=token)
    verdict(reply.status in (401, 403), f"the first machine's token got {reply} from the second")
