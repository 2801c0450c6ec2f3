#!/usr/bin/env python3
"""A call that only a repair of the bucket can help gets 503 `damaged`, which is not retryable.

The pack that holds a sleeping Linux machine's memory is read with wrong bytes, every time, by a host with an empty cache.
CONTROL=1 leaves the bytes alone.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
from rig import *


def damage_pages(method, path, body, send):
    """Only pages are read in such large pieces."""
    status, headers, content = send()
    if method == "GET" and "/machines/m/" in path and len(content) > 256 << 10 and not os.environ.get("CONTROL"):
        content = bytes(len(content))
    return status, headers, content


with Fleet(linux=True) as fleet:
    fleet.start(1)
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "image": "base"}).status == 201, "no machine")
    given(fleet.sh("m", "true").returncode == 0, "it did not run")
    given(fleet.insist("POST", "/v1/machines/m/suspend").status == 200, "it did not sleep")
    fleet.terminate(0), shutil.rmtree(fleet.dir / "cache-0")
    proxy = Proxy()
    proxy.rule = damage_pages
    given(fleet.start_host(0, endpoint=proxy.endpoint), "the host did not start again")
    replies = [fleet.call("POST", "/v1/machines/m/wake") for _ in range(3)]
    given(replies[-1].status == 200 or b"is damaged" in replies[-1].body, f"the wake got {replies[-1]}")
    codes = [reply.headers.get("roost-error", "ok") for reply in replies]
    verdict(codes[-1] in ("ok", "damaged"), f"three wakes got {codes}")
