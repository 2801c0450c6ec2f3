"""`x-backlog`: requests that wait in the host during a restore go to the new guest, or are refused at once."""

import time

from rig import Fleet, verdict
from setups import MACHINE, TRIGGER, ask, in_background, linux_server, step

with Fleet(linux=True) as fleet:
    linux_server(fleet)
    checkpoint = step(fleet, "POST", f"{MACHINE}/checkpoints").json["id"]
    for _ in range(6):
        for _ in range(10):
            ask(fleet, "/spin/50")
        calls = [in_background(fleet.call, "POST", "/spin/50", to="m") for _ in range(50)]
        time.sleep(0.4)
        if TRIGGER:
            step(fleet, "POST", f"{MACHINE}/restore", {"checkpoint": checkpoint})
        served_at = step(fleet, "GET", "/", to="m").done
        if stranded := [it.result() for it in calls if it.result().status == 503 and it.result().done > served_at + 4]:
            verdict(False, f"{len(stranded)} requests were refused long after a later one was served: {stranded[0]}")
    verdict(True, "no request was stranded")
