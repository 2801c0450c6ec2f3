# L995. A client stayed with a host that was cut off, and lost the sandbox that it kept alive

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** lost/sdk-stays-with-a-cut-off-host-and-loses-its-sandbox

## How it showed

Behind the guide's HAProxy, an SDK's one connection got 503 for as long as its host was cut off. Its calls of `set_timeout` failed, so the other hosts killed its sandbox.

## Cause

A balancer of TCP chooses a host only for a new connection, and an unhealthy host ended none.

## Fix

Every 2.5 s while `/healthz` is 503, a host dismisses the connections that it has. One in HTTP/2 gets a GOAWAY, and one in HTTP/1 ends with its next response.

## Test

`an_unhealthy_host_has_its_clients_connect_again`,
`connections_are_dismissed_for_as_long_as_a_host_is_unhealthy_but_not_for_a_moment`

## Cost

When every host is unhealthy, as in a long outage of the bucket, a client behind a balancer fails to connect where it used to get 503.
