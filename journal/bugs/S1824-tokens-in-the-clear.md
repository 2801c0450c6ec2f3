# S1824. A host took tokens in the clear at a public address, and said nothing

**State:** fixed

**Found by:** reading.

## Cause

TLS was on only if a certificate was given. A host whose two lines for that were missing served plain HTTP at `0.0.0.0:443`, and `roost doctor` passed it.

## Fix

Such a host refuses to start, unless it has `--encrypted-elsewhere`. `0.0.0.0` stands for each address of the computer in IPv4, and `::` for all of them. `roost doctor` makes the same
check. So does a new binary before a restart in place, and if it fails, the old one goes on serving.

To refuse every address but loopback would have stopped each fleet behind a balancer in a private network, and each container.

## Tests

`doctor::neither_it_nor_a_host_accepts_plain_http_from_other_computers_unless_told` runs both in network namespaces.
Since [S3293](S3293-private-address-needs-no-tls.md), the same goes for private addresses.

## Cost

A host behind a balancer needs the flag if its computer has a public address, even one in IPv6 under `::`. An address that a cloud translates, or that comes after the start, is not seen.
