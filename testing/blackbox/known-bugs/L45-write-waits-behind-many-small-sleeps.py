#!/usr/bin/env python3
"""`disk-minute`: no crash loses a write to the root disk that was answered over 60 s before it.

The bucket carries 2 MiB/s. Forty machines with 6 MiB of new memory each, which is too little to give way, fall asleep. While they are being uploaded, one
page of each root disk is written. After 62 s the host loses its power. With CONTROL=1 the machines have no idle timeout.
"""
from rig import *

with Fleet(bucket_flags=("--get-ms", "10", "--put-ms", "20", "--max-mib-s", "2")) as fleet:
    fleet.start(1)
    names, idle_ms = [f"m{number}" for number in range(40)], 0 if os.environ.get("CONTROL") else 2000
    for name in names:
        given(fleet.insist("POST", "/v1/machines", {"name": name, "idle_timeout_ms": idle_ms, "memory_mib": 128}).status == 201, "no machine")

    def fill(name):
        work = {"write": [{"space": "memory", "page": 16, "count": 6 * 256, "seed": 1 + names.index(name)}]}
        return fleet.insist("POST", "/work", work, to=name).status

    given(set(in_parallel(fill, names)) == {200}, "no memory")
    time.sleep(14)
    given(set(in_parallel(lambda name: fleet.call("PUT", "/disk/0", b"A" * 4096, to=name).status, names)) == {204}, "no write")
    time.sleep(62)
    fleet.kill(0, power_cut=True)
    fleet.kill("bucket")
    fleet.bucket_flags = ()
    fleet.start_bucket()
    given(fleet.start_host(1), "no second host")
    pages = [fleet.insist("GET", "/disk/0", to=name) for name in names]
    given(all(page.status == 200 for page in pages), f"the machines answered {pages}")
    lost = sum(page.body != b"A" * 4096 for page in pages)
    verdict(not lost, f"{lost} of 40 writes that were 62 s old were lost")
