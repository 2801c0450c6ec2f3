#!/usr/bin/env python3
"""`damage`, and the guide's row for 503 `damaged`: "The log names it, and everything else carries on".

The usage record of h1, a host that has left for good and only ever had a machine of the project `small`, is cut short. From then on the
project `acme`, which has `max_stored_mib` and never used h1, can create no machine, volume or checkpoint, and nobody can read usage.

Cause: `read_usage` in crates/core/node/src/api/projects/usage.rs fails at the first unreadable record, and `try_changes` in quotas.rs
needs it for every reservation. CONTROL=1: nothing is damaged.
"""

import os
import subprocess
import time

from rig import SECRETS, Fleet, given, verdict

CUT = """
import boto3, sys
s3 = boto3.client("s3", endpoint_url=sys.argv[1], region_name="us-east-1")
[key] = [it["Key"] for it in s3.list_objects_v2(Bucket="roost", Prefix="usage/")["Contents"] if "h1" in it["Key"]]
s3.put_object(Bucket="roost", Key=key, Body=s3.get_object(Bucket="roost", Key=key)["Body"].read()[:-1])
"""
with Fleet(host_flags=("--cache-mib", "100")) as fleet:

    def project(name, **quotas):
        given(fleet.insist("POST", "/v1/projects", {"name": name, **quotas}).status == 201, "no project")
        return fleet.insist("POST", "/v1/tokens", {"project": name}).json["token"]

    given(fleet.start_host(1), "no host")
    given(fleet.insist("POST", "/v1/machines", {"name": "s"}, token=project("small")).status == 201, "no machine")
    fleet.insist("POST", "/count", to="s"), time.sleep(3)
    given(fleet.terminate(1) == 0 and fleet.start_host(0), "no second host")
    token = project("acme", max_stored_mib=10000)
    given(fleet.insist("POST", "/v1/machines", {"name": "m"}, token=token).status == 201, "no machine")
    if not os.environ.get("CONTROL"):
        subprocess.run(
            [".tools/venv/bin/python", "-B", "-c", CUT, fleet.store[3]],
            check=True,
            env={**os.environ, **SECRETS, "AWS_EC2_METADATA_DISABLED": "true"},
        )
    time.sleep(7)
    calls = [
        ("POST", "/v1/machines", {}),
        ("POST", "/v1/volumes", {"name": "v", "size_mib": 8}),
        ("POST", "/v1/machines/m/checkpoints"),
        ("GET", "/v1/usage"),
    ]
    got = {it[1]: fleet.insist(*it, token=token, seconds=3) for it in calls}
    verdict(
        all(it.status < 300 for it in got.values()),
        f"another project's calls got { {k: v.status for k, v in got.items()} }: {got['/v1/machines']}",
    )
