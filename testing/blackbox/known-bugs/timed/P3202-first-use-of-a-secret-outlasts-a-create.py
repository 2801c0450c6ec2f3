"""Creates that are the first to use a secret succeed on a bucket that is sound but far away."""

from rig import Fleet, in_parallel, verdict
from setups import TRIGGER, step

with Fleet(bucket_flags=("--get-ms", "300", "--put-ms", "300")) as fleet:
    fleet.start(2)
    step(fleet, "POST", "/v1/projects", {"name": "team", "max_machines": 500})
    token = step(fleet, "POST", "/v1/tokens", {"project": "team"}).json["token"]
    statuses = []
    for name in "abcd":
        domains = {} if TRIGGER else {"domains": ["api.test"]}
        step(fleet, "POST", "/v1/secrets", {"name": name, "value": "value", **domains}, token=token)
        machine = {"outbound": True, "egress": {"headers": {"api.test": {"X-Key": f"${{secret.{name}}}"}}}}
        statuses += in_parallel(lambda body: fleet.call("POST", "/v1/machines", body, token=token).status, [machine] * 10)
    verdict(502 not in statuses, f"{statuses.count(502)} of {len(statuses)} creates got 502")
