#!/usr/bin/env python3
"""docs/reference/e2b.md: an `update_network` "that has only `rules` changes only the headers".

One call narrows `allow_out`, while another sets only `rules`, as a job that rotates a key does. Both get 204, and the sandbox
has its old, wide list again. Either order of the two calls would leave the narrow one.

Cause: `update` (crates/server/host/src/api/e2b/network.rs) reads the lists with `find`, and then writes them back with the
headers, unconditionally, instead of having the owner merge them. With CONTROL=1 the calls go one after the other.
"""

import os

from rig import TOKEN, Fleet, given, in_parallel, verdict

RULES = {"rules": {"a.test": [{"transform": {"headers": {"X-Key": "new"}}}]}}
with Fleet(linux=True) as fleet:
    fleet.start(2)

    def call(*request):
        return fleet.call(*request, headers={"X-API-Key": TOKEN}, timeout=60)

    made = call("POST", "/sandboxes", {"templateID": "base", "timeout": 600})
    path, undone = "/sandboxes/" + made.json["sandboxID"], 0

    def put(body):
        return call("PUT", path + "/network", body).status

    for _ in range(20):
        given(put({"allowOut": ["a.test", "wide.test"]}) == 204, "the wide list")
        got = in_parallel(put, [{"allowOut": ["a.test"]}, RULES], workers=1 if os.environ.get("CONTROL") else 2)
        allowed = call("GET", path).json["network"].get("allowOut", ["wide.test"])
        undone += got == [204, 204] and "wide.test" in allowed
    verdict(not undone, f"in {undone} of 20 rounds both calls got 204, and wide.test was still allowed")
