"""Which computer runs what. Every role works this out from the same lists of addresses."""

import argparse
import functools
import hashlib
import http.client
import os
import socket
import typing

# All are below the ephemeral range, so that no outgoing connection takes the port of a host that
# is down.
BUCKET_PORT, FIRST_PORT, FIRST_PEER_PORT = 9000, 10000, 11000
SECRETS = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "ROOST_TOKEN", "ROOST_CLUSTER_KEY")


class Traffic(typing.NamedTuple):
    """As `roost-test bench --traffic` has it."""

    seconds_between_requests: int
    # Until as many machines are awake as will be.
    warm_up_s: int


TRAFFIC = {"reference": Traffic(6, 8), "agents": Traffic(40, 30)}

resolve = functools.cache(socket.gethostbyname)


class Fleet:
    """Hosts are numbered through the computers in order, as evenly as they go. So are zones."""

    def __init__(self, buckets, computers, generators, size, zones: int = 1):
        self.buckets, self.computers, self.generators = buckets, computers, generators
        self.size, self.everyone = size, buckets + computers + generators
        if len(set(self.everyone)) < len(self.everyone):
            raise SystemExit("an address may have only one role")
        if not len(computers) <= size <= len(computers) * (FIRST_PEER_PORT - FIRST_PORT):
            raise SystemExit("each computer takes from 1 to 1,000 hosts")
        if not 1 <= zones <= len(computers):
            raise SystemExit("each zone takes at least one computer")
        self.zones = zones
        firsts = [number * size // len(computers) for number in range(len(computers) + 1)]
        self.hosts_on = {it: range(*ends) for it, ends in zip(computers, zip(firsts, firsts[1:]))}
        self.computer_of = {host: it for it, hosts in self.hosts_on.items() for host in hosts}

    def zone(self, host: int) -> int:
        return self.computers.index(self.computer_of[host]) * self.zones // len(self.computers)

    def slot(self, host):
        """A host's place among those on its computer."""
        return host - self.hosts_on[self.computer_of[host]].start

    def address(self, host, first_port=FIRST_PORT):
        return f"{resolve(self.computer_of[host])}:{first_port + self.slot(host)}"

    def addresses(self):
        return [self.address(host) for host in range(self.size)]

    def bucket_addresses(self):
        return [f"{resolve(bucket)}:{BUCKET_PORT}" for bucket in self.buckets]


def requests_per_s(args: argparse.Namespace) -> float:
    machines = args.hosts * args.machines_per_host
    return machines * args.load / TRAFFIC[args.traffic].seconds_between_requests


def urls(addresses):
    """As `roost` takes several in one flag."""
    return ",".join(f"http://{it}" for it in addresses)


def derive_secrets():
    """Puts the fleet's four secrets in the environment, all made from SCALE_SECRET."""
    if not (secret := os.environ.get("SCALE_SECRET")):
        raise SystemExit("set SCALE_SECRET to the same string on every computer")
    for name in SECRETS:
        os.environ[name] = hashlib.sha256(f"{name} {secret}".encode()).hexdigest()[:40]


def get(address, path, timeout_s=1.5, token=None):
    """The body of a successful answer, or None."""
    connection = http.client.HTTPConnection(address, timeout=timeout_s)
    try:
        connection.request("GET", path, headers={"Host": "api"} | ({"Authorization": f"Bearer {token}"} if token else {}))
        answer = connection.getresponse()
        return answer.read() if answer.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()
