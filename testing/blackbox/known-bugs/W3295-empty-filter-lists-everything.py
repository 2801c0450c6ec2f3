"""A list by a `project` or a `host` that is empty, as from a variable that is not set, should get 400."""

from rig import Fleet, verdict
from setups import small_probes

with Fleet() as fleet:
    fleet.start(1)
    small_probes(fleet, 1)
    statuses = {it: fleet.insist("GET", f"/v1/machines?{it}=").status for it in ("project", "host")}
    verdict(set(statuses.values()) == {400}, f"the empty filters got {statuses}")
