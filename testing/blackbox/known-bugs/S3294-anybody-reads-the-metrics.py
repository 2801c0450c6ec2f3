"""By default, a client on another computer should need a token to read `/metrics`."""

import http.client

from rig import PORT, Fleet, given, verdict
from setups import use_private_address

with Fleet() as fleet:
    stranger = use_private_address(fleet)
    given(fleet.start_host(0, "--encrypted-elsewhere"), "the host did not start")
    connection = http.client.HTTPConnection(fleet.ip(0), PORT, source_address=(stranger, 0))
    connection.request("GET", "/metrics")
    status = connection.getresponse().status
    verdict(status != 200, f"a request with no token got {status}")
