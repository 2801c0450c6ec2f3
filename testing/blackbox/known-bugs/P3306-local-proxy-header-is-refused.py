"""The PROXY protocol has a receiver ignore the family of a `LOCAL` header, which need have no addresses."""

import socket
import struct

from rig import PORT, Fleet, given, verdict
from setups import TRIGGER

SIGNATURE, VERSION_2_LOCAL, TCP_OVER_IPV4 = bytes.fromhex("0d0a0d0a000d0a515549540a"), 0x20, 0x11
BALANCER = "127.9.50.1"

with Fleet() as fleet:
    given(fleet.start_host(0, "--proxy-protocol-from", f"{BALANCER}/32"), "the host did not start")
    check = socket.create_connection((fleet.ip(0), PORT), source_address=(BALANCER, 0))
    header = SIGNATURE + struct.pack("!BBH", VERSION_2_LOCAL, TCP_OVER_IPV4 if TRIGGER else 0, 0)
    check.sendall(header + b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
    try:
        line = check.makefile("rb").readline()
    except ConnectionResetError:
        line = b""
    verdict(line.startswith(b"HTTP/"), f"the balancer's check got {line or 'no answer'}")
