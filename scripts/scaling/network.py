"""Cuts between hosts, made with routing rules, so that no packet filter need be installed.

A `blackhole` route would fail each send at once, which a real cut does not. So the rules lead to a
virtual cable whose far end takes no packet, and senders hear nothing. Each computer drops what it
sends, and so both directions are cut.
"""

import os
import socket
import subprocess

from .fleet import FIRST_PEER_PORT, resolve

SINK, TABLE = "scale-sink", 7715
# With --spread each host runs as a user of its own, by which a rule knows its connections.
FIRST_USER = 61000
# An address that is reserved for documentation.
NOWHERE = "192.0.2.1"


def ip(*commands, must_work=True):
    done = subprocess.run(
        ["ip", "-force", "-batch", "-"],
        input="\n".join(commands) + "\n",
        env=os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"},
        capture_output=True,
        text=True,
    )
    if must_work and done.returncode:
        raise OSError(f"`ip` failed: {done.stderr.strip()}\nin: {'; '.join(commands)}")
    return done.stdout


def prepare(me):
    """Makes the sink, and fails unless a rule really leads a packet into it without an error."""
    remove()
    ip(
        f"link add {SINK} mtu 65535 type veth peer name {SINK}-end mtu 65535",
        f"link set {SINK} arp off up",
        f"link set {SINK}-end arp off up",
        f"route replace default dev {SINK} src {resolve(me)} table {TABLE}",
    )
    drop([f"to {NOWHERE} dport 9-10"])
    try:
        if SINK not in ip(f"route get {NOWHERE} ipproto udp dport 9"):
            raise SystemExit("this kernel's routing rules cannot cut hosts off")
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.sendto(b"", (NOWHERE, 9))
    finally:
        heal()


def remove():
    heal()
    ip(f"link del {SINK}", must_work=False)


def drop(selectors):
    ip(*(f"rule add pref 10 iif lo {selector} lookup {TABLE}" for selector in selectors))


def heal():
    rules = ip("rule list")
    ip(*[f"rule del pref 10 lookup {TABLE}"] * rules.count(f"lookup {TABLE}"))
    if "20:\tfrom all lookup local" in rules:
        ip("rule add pref 0 lookup local", must_work=False)
        ip("rule del pref 20 lookup local")


def separate(fleet, me, victims, spread):
    """Drops what this computer's hosts send to hosts on the other side.

    A computer that has hosts on both sides is told apart by its peer ports. That leaves open the
    way back along a connection that it had dialled, until the sender's window is full.
    """

    def sides(computer):
        slots = range(len(fleet.hosts_on[computer]))
        count = len(set(victims) & set(fleet.hosts_on[computer]))
        return slots[:count], slots[count:]

    def span(first, slots):
        return f"{first + slots[0]}-{first + slots[-1]}"

    mine, selectors = sides(me), []
    if spread:
        senders = [it and f"uidrange {span(FIRST_USER, it)}" for it in mine]
    else:
        # Only lost hosts share a computer with others, and only their kernel still sends.
        senders = [mine[0] and f"sport {span(FIRST_PEER_PORT, mine[0])}", ""]
    for computer in fleet.computers:
        theirs = sides(computer)
        for side in (0, 1):
            if mine[side] and theirs[1 - side]:
                sender = senders[side] if all(mine) else ""
                ports = f"dport {span(FIRST_PEER_PORT, theirs[1 - side])}" if all(theirs) else ""
                selectors.append(f"to {resolve(computer)} {sender} {ports}")
    if spread and all(mine):
        # The rule for this computer's own address comes first, unless it is moved.
        ip("rule add pref 20 lookup local", "rule del pref 0 lookup local")
    drop(selectors)
