# H3252. A tunnel hung if its user sent something after its host had lost power

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

`roost proxy` passed on no reset for 600 s, where a silent tunnel had one in 10 s.

## Cause

Only TCP's keepalive looked for a lost host, and that sends no probe while data is unacknowledged.

## Fix

A tunnel that hears nothing probes its host with new connections, as a call does. One probe serves all of a process's tunnels to that host. A probe that fails at once is followed by a pause, so that a moment without a route ends nothing.

The host's pings would have been a simpler sign, but they come only every 25 s.

## Tests

`a_tunnel_breaks_though_its_host_has_not_acknowledged_its_last_bytes`

## Cost

One connection every 5 s for each process that has quiet tunnels. Behind a balancer it is the balancer that is probed.
