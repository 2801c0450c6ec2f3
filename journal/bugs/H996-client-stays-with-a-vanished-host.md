# H996. Behind the guide's HAProxy, clients of a host that had lost power hung

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** stuck/sdk-stays-with-a-vanished-host-behind-haproxy

**Reproduction:** stuck/exec-hangs-when-a-host-vanishes-behind-haproxy

## How it showed

Every later call of an SDK timed out, and `roost exec` hung, though new connections were served.

## Cause

HAProxy kept the connections to a server that it had marked down, and clients' own probes reached only HAProxy.

## Fix

The guide's settings [end those connections](../decisions/lingering.md#a-host-that-is-lost), and take a 503 to mean only that a host wants no new ones.
A lingering host keeps its port open until its clients have finished, so that it is not taken for lost.

## Test

`haproxy_with_the_guides_settings_ends_the_connections_to_a_host_that_falls_silent`,
`haproxy_with_the_guides_settings_lets_a_leaving_host_finish_a_long_request`

## Cost

A host that misses four checks in a row, which takes about 8 s, loses its connections. So does one that leaves with no `--linger-s`, 4 s after it has closed its port.
