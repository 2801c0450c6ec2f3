#!/usr/bin/env python3
"""Upgrade in place (docs/guide/running-a-fleet.md): "Requests are held for about a second."

While one client follows `GET /v1/events`, SIGUSR2 leaves the host's port closed for over 10 s, and every connection to it is
refused. On a lone host that is an outage of all machines. A SIGTERM and a start take 1.5 s with the same follower.

Cause: `Exit::prepare_for` in crates/server/host/src/process/exit.rs closes the port and waits for its clients before
`Node::shut_down`, and only that closes the event log and so ends its streams. So the wait always runs to the end of
`Dispatcher::time_to_exit`. With CONTROL=1 nobody follows.
"""

import http.client
import os
import shutil
import signal
import time

from rig import PORT, ROOST, TOKEN, Fleet, given, now, verdict

with Fleet(host_flags=("--spare-guests", "1", "--cache-mib", "200")) as fleet:
    installed = fleet.dir / "roost"
    installed.symlink_to(ROOST)
    given(fleet.start_host(0, prefix=("bash", "-c", 'shift; exec "$0" "$@"', installed)), "the host did not start")
    given(fleet.insist("POST", "/v1/machines", {"name": "m"}).status == 201, "create")
    before = fleet.insist("POST", "/count", to="m")
    if not os.environ.get("CONTROL"):
        follower = http.client.HTTPConnection(fleet.ip(0), PORT)
        follower.request(
            "GET", "/v1/events", headers={"Authorization": f"Bearer {TOKEN}", "Accept": "text/event-stream"}
        )
        stream = follower.getresponse()
        given(stream.status == 200, "the stream did not open")
    shutil.copy(ROOST, fleet.dir / "new")
    os.replace(fleet.dir / "new", installed)
    fleet.processes[0].send_signal(signal.SIGUSR2)
    served, longest, began = now(), 0, now()
    while now() - began < 60:
        reply = fleet.call("GET", "/", to="m")
        longest = max(longest, now() - served)
        if reply.status == 200:
            served = now()
            if reply.epoch > before.epoch:
                break
        time.sleep(0.05)
    given(reply.epoch > before.epoch, "the host did not restart")
    verdict(longest < 5, f"the machine could not be reached for {longest:.1f} s")
