"""A suspend that cuts a download in a tunnel must not look like the end of the data."""

import time

from promises.tunnel import Tunnel
from rig import TOKEN, Fleet, given, verdict

PAGES = 4000

with Fleet() as fleet:
    fleet.start(1)
    fleet.insist("POST", "/v1/machines", {"name": "m"})
    tunnel = Tunnel(0, "m", TOKEN)
    tunnel.send(f"GET /disk/0?count={PAGES} HTTP/1.1\r\nHost: m\r\n\r\n".encode())
    given(size := len(tunnel.receive()), "no download began")
    time.sleep(1)
    given(fleet.insist("POST", "/v1/machines/m/suspend").status == 200, "no suspend")
    size += sum(map(len, iter(tunnel.receive, b"")))
    given(size < PAGES * 4096, "the download had ended")
    verdict(tunnel.end == "broken", f"the end after {size} of {PAGES * 4096} bytes was {tunnel.end}")
