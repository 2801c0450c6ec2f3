"""A project's `awake_seconds` must only rise, whichever host is asked."""

import itertools
import time

from rig import Fleet, given, now, verdict

with Fleet() as fleet:
    fleet.start(3)
    fleet.insist("POST", "/v1/projects", {"name": "acme"})
    token = fleet.insist("POST", "/v1/tokens", {"project": "acme"}).json["token"]
    fleet.insist("POST", "/v1/machines", {"name": "m", "idle_timeout_ms": 0}, token=token)
    given(fleet.insist("GET", "/", to="m").status == 200, "the machine does not run")
    for via in fleet.hosts:  # A host seems to keep its answer for 5 s, so these three will take turns to be ahead.
        fleet.insist("GET", "/v1/usage", token=token, via=via)
        time.sleep(1.5)
    deadline, most, told_by = now() + 65, 0, None
    for via in itertools.takewhile(lambda _: now() < deadline, itertools.cycle(fleet.hosts)):
        seconds = fleet.insist("GET", "/v1/usage", token=token, via=via).json["awake_seconds"]
        if seconds < most:
            verdict(False, f"h{told_by} said {most} s, and then h{via} said {seconds} s")
        most, told_by = seconds, via
        time.sleep(0.1)
    given(most > 0, "no usage was counted")
    verdict(True, f"usage rose to {most} s, and never fell")
