"""`x-backlog`: a request that waits in the host is dropped once its client has closed its connection."""

import time

from rig import Fleet, given, now, verdict
from setups import TRIGGER, ask, in_background, linux_server, reset, send_only

with Fleet(linux=True) as fleet:
    linux_server(fleet)
    for _ in range(20):
        ask(fleet, "/spin/50")
    backlog = [in_background(ask, fleet, "/spin/50") for _ in range(60)]
    time.sleep(0.3)
    clients = [send_only(fleet, "POST", "/") for _ in range(5)]
    time.sleep(0.6)
    for client in clients:
        client.close() if TRIGGER else reset(client)
    closed_at = now()
    spare_s = max(it.result().done for it in backlog if it.result().body == b"0") - closed_at
    given(spare_s > 1.5, f"the guest had a POST {spare_s:.1f} s after the close")
    time.sleep(3)
    count = int(ask(fleet, "/").body)
    verdict(count == 0, f"{count} POSTs were begun over {spare_s:.1f} s after their clients had closed")
