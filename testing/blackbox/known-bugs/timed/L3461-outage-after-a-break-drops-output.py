"""`x-exec-events`, `bucket-outage`: a reader that is away when an outage begins gets every byte once that is over."""

import http.client
import json
import time

from rig import PORT, TOKEN, Fleet, given, until, verdict
from setups import MACHINE, TRIGGER, linux_machine, run


def first_event():
    connection = http.client.HTTPConnection(fleet.ip(0), PORT, timeout=30)
    headers = {"Accept": "text/event-stream", "Authorization": f"Bearer {TOKEN}"}
    connection.request("GET", f"{MACHINE}/processes/{pid}/output?reader=7", None, headers)
    with connection.getresponse() as answer:
        event = answer.status == 200 and next(json.loads(it[6:]) for it in answer if it.startswith(b"data: "))
    connection.close()
    return event


with Fleet(linux=True) as fleet:
    linux_machine(fleet, 1)
    pid = run(fleet, "sleep 10; head -c 4M /dev/zero", detach=True)["pid"]
    given(first_event(), "the stream did not start")
    # A host notices that a client has gone when it next writes, which it does every 5 s.
    time.sleep(12)
    with fleet.frozen("bucket"):
        time.sleep(45 if TRIGGER else 3)
    given(start := until(first_event, 20), "the fleet did not come back")
    verdict(start["offset"] == 0, f"the reader lost {start['offset']} bytes")
