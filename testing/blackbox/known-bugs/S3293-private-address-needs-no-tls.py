"""A host cannot tell whether a private address is translated, so it should need TLS or `--encrypted-elsewhere` there."""

from rig import Fleet, verdict
from setups import use_private_address

with Fleet() as fleet:
    use_private_address(fleet)
    if not fleet.start_host(0):
        verdict(True, f"the host did not start: {fleet.log(0)[-200:]!r}")
    reply = fleet.insist("GET", "/v1/machines")
    verdict(reply.status != 200, f"the operator's token, in plain HTTP, got {reply.status}")
