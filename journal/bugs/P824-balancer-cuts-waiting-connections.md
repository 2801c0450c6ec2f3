# P824. A joining host cut the quiet connections of machines that slept while they waited

**State:** fixed

**Found by:** a separate test of ownership.

**Reproduction:** promised/balancer-cuts-waiting-connections

## How it showed

Seconds after a host joined, paused machines were moved to it, and their tunnels broke.

## Cause

The balancer and the release took every paused machine for a sleeping one.

## Fix

The owner's status says whether a paused guest holds connections. Both then treat the machine as a running one.

## Test

`the_balancer_is_as_slow_to_move_a_waiting_machine_as_a_running_one`

## Cost

A fleet of such machines is balanced a minute later, and only to four fifths of a share.
