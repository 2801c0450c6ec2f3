# P2160. Peers dialled a host again and again while its hypervisor withheld its time

**State:** fixed

**Found by:** a run of 600 hosts, in which one such computer lost six leases.

## Cause

A ping that the peer's kernel had not acknowledged in 100 ms was taken for a cut, and a handshake that took over 1 s was given up and begun again.

## Fix

The old connection is kept until TCP would give it up, and each handshake that times out gives the next longer.
[The decision](../decisions/slow-computers.md) has the figures. The loss of the leases was not reproduced, so it is not shown that this was its whole cause.

## Tests

`a_peer_whose_kernel_is_late_is_not_burdened_with_a_new_connection`, `a_peer_that_takes_seconds_over_every_handshake_is_reached_after_a_few`,
`a_slow_computer_loses_nothing_and_soon_slows_nobody`
