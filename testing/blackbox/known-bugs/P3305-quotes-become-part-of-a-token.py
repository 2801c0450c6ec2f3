"""`--env-file` keeps the quotes around a value. A host should take those off its token, or refuse to start."""

from rig import TOKEN, Fleet, verdict
from setups import TRIGGER

with Fleet() as fleet:
    if not fleet.start_host(0, env={"ROOST_TOKEN": f'"{TOKEN}"'} if TRIGGER else {}):
        verdict(True, f"the host did not start: {fleet.log(0)[-200:]!r}")
    status = fleet.insist("GET", "/v1/machines").status
    verdict(status == 200, f"a healthy host gave the operator {status}")
