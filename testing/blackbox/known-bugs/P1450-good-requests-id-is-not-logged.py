#!/usr/bin/env python3
"""`request-id`: an answer's id is in the log of every host that it passed. By default a good request's is in none.

The log is read after the host has exited, so no line is still on its way. With CONTROL=1 the host logs at `debug`.
"""

import os

from rig import Fleet, given, verdict

with Fleet(host_flags=("--log", "warn,roost=debug") if os.environ.get("CONTROL") else ()) as fleet:
    fleet.start(1)
    # This call wakes nothing. A slow wake would be logged.
    reply = fleet.insist("GET", "/v1/machines")
    given(reply.status == 200, f"no list: {reply}")
    request_id = reply.headers["roost-request-id"]
    fleet.terminate(0)
    count = fleet.log(0).count(request_id)
    verdict(count > 0, f"the host's log has the id {request_id} {count} times")
