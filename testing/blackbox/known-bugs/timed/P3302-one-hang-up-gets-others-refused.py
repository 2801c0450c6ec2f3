"""`x-backlog`: in a steady queue of about 6 s, one client that gives up gets nobody else refused."""

import time

from rig import Fleet, given, now, verdict
from setups import TRIGGER, ask, in_background, linux_server, reset, send_only

refusals = []


def keep_asking():
    while (reply := ask(fleet, "/spin/100")).status == 200:
        pass
    refusals.append(reply)


with Fleet(linux=True) as fleet:
    linux_server(fleet)
    began = now()
    for _ in range(20):
        ask(fleet, "/spin/100")
    for _ in range(round(6.5 * 20 / (now() - began))):
        in_background(keep_asking)
    time.sleep(15)
    quitter = send_only(fleet, "GET", "/")
    time.sleep(0.2)
    given(not refusals, f"the queue was too long by itself: {refusals[:1]}")
    if TRIGGER:
        reset(quitter)
    time.sleep(2)
    early = [it for it in refusals if it.status == 503 and it.seconds < 7]
    verdict(not early, f"{len(early)} requests were refused with over 2 s to spare: {early[:1]}")
