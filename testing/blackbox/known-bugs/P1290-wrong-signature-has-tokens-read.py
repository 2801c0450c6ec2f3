#!/usr/bin/env python3
"""`floods`: a request without a token never causes a lookup in the bucket.

A project has so many sandboxes and tokens that a host cannot try every pair on a signed URL. One URL with a wrong
signature then has the host read each token. With CONTROL=1 the URL has no signature.
"""

import os

from rig import Fleet, given, in_parallel, verdict

MACHINES, TOKENS = 200, 1400

with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/projects", {"name": "acme"}).status == 201, "no project")
    key = fleet.insist("POST", "/v1/tokens", {"project": "acme"}).json["token"]

    def make(path: str, bodies: list[dict[str, object]]) -> None:
        replies = in_parallel(lambda body: fleet.insist("POST", path, body, token=key), bodies, workers=16)
        given(all(reply.status == 201 for reply in replies), f"a call on {path} failed")

    make("/v1/machines", [{"name": f"m{number}", "image": "base"} for number in range(MACHINES)])
    make("/v1/tokens", [{"machines": ["m0"]}] * TOKENS)
    before = fleet.stats()["gets"]
    signature = "" if os.environ.get("CONTROL") else "&signature=v1_wrong"
    reply = fleet.exchange(0, "GET", f"/files?path=a{signature}")
    given(reply.status >= 400, f"the request was not refused: {reply}")
    reads = fleet.stats()["gets"] - before
    verdict(reads < MACHINES, f"the request got {reply.status}, and the bucket was read {reads} times meanwhile")
