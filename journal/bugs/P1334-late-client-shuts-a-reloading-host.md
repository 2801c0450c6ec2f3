# P1334. A slow client that came during a restart in place kept the host shut

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** promised/late-client-shuts-a-reloading-host

## How it showed

A slow upload began 2 s after the signal. Every other connection was refused until it had ended.

## Cause

The fix of P829 kept the port open for one wait. Those who came during it were waited for with the port closed.

## Fix

The host waits again, with the port open, for the requests that began during its last wait. It closes the port after a wait of under 0.1 s.
To wait for a moment with no request at all would hold up every busy host.

## Test

`clients_that_come_during_a_restart_in_place_do_not_shut_the_host`,
`a_command_that_is_attached_during_a_restart_in_place_does_not_shut_the_host`

## Cost

Slow requests that overlap put the restart off, and no new wait begins after 45 s. A request that begins during the last wait still finishes behind a closed port, since the other choice is to cut it.
