#!/usr/bin/env python3
"""B6: a running machine's root disk is flushed at most 60 s apart, so no crash loses a write that was answered over 60 s before it.

A machine writes 60 MiB to its root disk while the link to the bucket is wide. Once it has been answered, the link narrows to
1 MiB/s. After 62 s the host loses its power. With CONTROL=1 the link stays wide.
"""
from rig import *

PAGES, link = 60 * 256, threading.Lock()


def narrow(method, path, body, send):
    if len(body) > 1 << 16:
        with link:
            time.sleep(len(body) / (1 << 20))
    return send()


with Fleet() as fleet:
    proxy = Proxy()
    given(fleet.start_host(0, endpoint=proxy.endpoint), "no host")
    given(fleet.insist("POST", "/v1/machines", {"name": "m", "idle_timeout_ms": 0, "disk_mib": 128}).status == 201, "no machine")
    work = {"write": [{"space": "disk", "page": 0, "count": PAGES, "seed": 1}]}
    given(fleet.call("POST", "/work", work, to="m", timeout=200).status == 200, "no write")
    if not os.environ.get("CONTROL"):
        proxy.rule = narrow
    time.sleep(62)
    fleet.kill(0, power_cut=True)
    given(fleet.start_host(1), "no second host")
    page = fleet.insist("GET", f"/disk/{PAGES - 1}", to="m")
    given(page.status == 200, f"no read: {page}")
    verdict(any(page.body), f"a write that was answered 62 s before the power cut was {'kept' if any(page.body) else 'lost'}")
