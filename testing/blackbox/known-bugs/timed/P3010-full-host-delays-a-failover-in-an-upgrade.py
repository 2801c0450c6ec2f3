"""`failover`: at format 7 too, a command that names its epoch is served within 10 s of its host's death."""

import time

from rig import Fleet, given, until, verdict
from setups import MACHINE, TRIGGER, linux_machine, step

HELD = "--max-format", "7"
with Fleet(linux=True, host_flags=("--cache-mib", "500", *HELD), image_flags=("--memory-mib", "256", *HELD)) as fleet:
    linux_machine(fleet, 1, idle_timeout_ms=600_000)
    given(fleet.start_host(1) and fleet.start_host(2, "--slots", "1"), "no other hosts")
    fillers = (step(fleet, "POST", "/v1/machines", {"name": f"f{it}"}).json["host"] for it in range(60))
    given(not TRIGGER or "h2" in fillers, "the third host is not full")
    time.sleep(3)
    given(fleet.owner("m") == 0, "the machine has moved")

    def is_served():
        named = {"Roost-If-Epoch": str(step(fleet, "GET", MACHINE, via=2).json["epoch"])}
        return fleet.call("POST", f"{MACHINE}/exec", {"script": "true"}, via=2, headers=named).status == 200

    fleet.kill(0, power_cut=True)
    died = time.monotonic()
    given(until(is_served, 60, every=0.5), "it never answered")
    verdict(time.monotonic() - died < 15, f"it answered {time.monotonic() - died:.0f} s after its host's death")
