#!/usr/bin/env python3
"""docs/guide/events.md: "A planned exit that has left its events in the bucket does not change" `gap_unix_ms`.

A host gets SIGTERM while a webhook's receiver is failing and each call to the bucket takes 0.9 s.
Its last tally is three such calls, and has 2 s. Every event comes, yet the webhook shows a gap.
With CONTROL=1 the bucket is not slowed.
"""

import os
import threading
import time

from receiver import Receiver
from rig import Fleet, Proxy, given, until, verdict

EVENTS, CALL_S = 6, 0 if os.environ.get("CONTROL") else 0.9

with Fleet() as fleet:
    receiver, proxy, has_tallied = Receiver(fleet), Proxy(), threading.Event()

    def watch(method, path, body, send):
        answer = send()
        if method == "PUT" and "tallies" in path and answer[0] == 200:
            has_tallied.set()
        return answer

    def slow(method, path, body, send):
        time.sleep(CALL_S)
        return send()

    def delivery() -> dict:
        return fleet.insist("GET", "/v1/webhooks/w").json["delivery"]

    proxy.rule = watch
    given(fleet.start_host(0, endpoint=proxy.endpoint), "the host did not start")
    made = fleet.insist("POST", "/v1/webhooks", {"name": "w", "url": receiver.url, "types": ["machine.created"]})
    given(made.status == 201 or made.doubt, f"no webhook: {made}")
    has_tallied.clear()
    for number in range(EVENTS):
        made = fleet.insist("POST", "/v1/machines", {"name": f"m{number}"})
        given(made.status == 201 or made.doubt, f"no machine: {made}")
    # A host that has recorded no waiting event has no last tally to write.
    given(has_tallied.wait(70), "the host recorded no tally")
    given(not (before := delivery()).get("gap_unix_ms"), f"a host was lost before the exit: {before}")
    proxy.rule = slow
    given(fleet.terminate(0) == 0, "the exit failed")
    receiver.recover()
    given(fleet.start_host(0), "the host did not start again")
    given(until(lambda: len(set(receiver.taken)) == EVENTS, 60), "not every event came")
    until(lambda: delivery().get("gap_unix_ms"), 20, every=0.5)
    after = delivery()
    verdict(
        not after["given_up"] and not after.get("gap_unix_ms"),
        f"the exit gave 0 and all {EVENTS} events came; the webhook shows {after}",
    )
