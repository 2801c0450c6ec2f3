#!/usr/bin/env python3
"""`fsck`, W674: `roost fsck` finds a flipped bit, and a deleted project.

A secret and a project are made under 4f9b157d, and the fleet is upgraded. AFTER that, a bit flips in the secret's domain, and the project's record
is lost. `fsck` exits with 0, and hosts go by the other domain. So W674 is not fixed for anything that an existing fleet has and does not rewrite.

Cause: checksums and marks are added only by `write_document` (crates/core/fence/src/document.rs). Nothing adds them to old documents, and `fsck`
does not say that it could not verify those. CONTROL=1: the new build makes both.
"""

import os
import subprocess
import time

import rig
from rig import ROOST, SECRETS, Fleet, given, verdict

DAMAGE = """
import boto3, sys
s3, at = boto3.client("s3", endpoint_url=sys.argv[1], region_name="us-east-1"), {"Bucket": "roost", "Key": "secrets/of/_operator/key"}
s3.put_object(Body=s3.get_object(**at)["Body"].read().replace(b"example2", b"example3"), **at)
s3.delete_object(Bucket="roost", Key="projects/acme")
"""
NEW, BEFORE = ROOST, os.environ.get("BEFORE", os.path.realpath("target/old-builds/format-6/roost"))
with Fleet(host_flags=("--spare-guests", "1", "--cache-mib", "200")) as fleet:
    rig.ROOST = NEW if os.environ.get("CONTROL") else BEFORE
    fleet.start(1)
    given(fleet.insist("POST", "/v1/projects", {"name": "acme"}).status == 201, "no project")
    given(
        fleet.insist("POST", "/v1/secrets", {"name": "key", "value": "v", "domains": ["api.example2.com"]}).status
        == 201,
        "no secret",
    )
    fleet.terminate(0)
    rig.ROOST = NEW
    fleet.start(1)
    given(
        [fleet.insist("GET", it).status for it in ["/v1/secrets/key", "/v1/projects/acme"]] == [200, 200], "the upgrade"
    )
    given(fleet.cli("fsck", *fleet.store).returncode == 0, "fsck"), time.sleep(5)
    subprocess.run(
        [".tools/venv/bin/python", "-B", "-c", DAMAGE, fleet.store[3]],
        check=True,
        env={**os.environ, **SECRETS, "AWS_EC2_METADATA_DISABLED": "true"},
    )
    checked = fleet.cli("fsck", *fleet.store)
    verdict(
        "projects/acme" in checked.stdout and "_operator/key" in checked.stdout,
        f"fsck exited with {checked.returncode}, and the secret's domains are {fleet.insist('GET', '/v1/secrets/key', seconds=2).json.get('domains')}",
    )
