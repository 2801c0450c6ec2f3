#!/usr/bin/env python3
"""B6: a running machine's root disk is flushed at most 60 s apart, so no crash loses a write that was answered over 60 s before it.

Other machines' volume writes fill a bucket of 8 MiB/s, of which flushes get a fifth. Four machines then write 32 MiB each to
their root disks, which the whole link would carry in 16 s. After 62 s the host loses its power. With CONTROL=1 the other
machines write nothing.
"""
from rig import *

WRITERS, NAMES, PAGES = [f"w{n}" for n in range(24)], ["a", "b", "c", "d"], 32 * 256


def work(space, pages):
    return {"write": [{"space": space, "page": 0, "count": pages, "seed": random.getrandbits(50)}]}


with Fleet(bucket_flags=("--get-ms", "10", "--put-ms", "20", "--max-mib-s", "8")) as fleet:
    fleet.start(1)
    for name in WRITERS:
        fleet.insist("POST", "/v1/volumes", {"name": name, "size_mib": 1})
        fleet.insist("POST", "/v1/machines", {"name": name, "volume": name, "idle_timeout_ms": 0})
    for name in NAMES:
        fleet.insist("POST", "/v1/machines", {"name": name, "idle_timeout_ms": 0})
    done = threading.Event()

    def write(name):
        while not done.is_set() and not os.environ.get("CONTROL"):
            fleet.call("POST", "/work", work("volume", 256), to=name, via=0)

    for name in WRITERS:
        threading.Thread(target=write, args=(name,), daemon=True).start()
    time.sleep(8)
    given(all(fleet.insist("POST", "/work", work("disk", PAGES), to=name).status == 200 for name in NAMES), "no write")
    time.sleep(62)
    done.set()
    fleet.kill(0, power_cut=True)
    given(fleet.start_host(1), "no second host")
    pages = {name: fleet.insist("GET", "/disk/0", to=name) for name in NAMES}
    given(all(page.status == 200 for page in pages.values()), f"no read: {pages}")
    lost = [name for name, page in pages.items() if not any(page.body)]
    verdict(not lost, f"{len(lost)} of {len(NAMES)} machines lost a write that was answered 62 s before the power cut")
