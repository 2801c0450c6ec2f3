# P844. A host that was cut off stayed unhealthy for up to 12 s after the others had died

**State:** fixed

**Found by:** a separate test of the fixes.

**Reproduction:** promised/every-host-leaves-the-balancer

## How it showed

A balancer had no host for some 9 s.

## Cause

As in [P843](P843-cut-off-host-returns-to-the-balancer.md), `/healthz` went by the decision to resign, which is slow to be taken back on purpose.

## Fix

The host reads the lease of the larger group's caller in every round, and is healthy once a write of that is 1.5 s late.

## Test

`a_minority_takes_clients_again_as_soon_as_the_larger_group_has_died`,
`a_minority_goes_on_sending_its_clients_away_when_one_of_a_much_larger_group_dies`

## Cost

A host that is cut off makes two more reads of the bucket a second.
