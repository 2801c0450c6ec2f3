# P663. A moment's doubt about a second host refused the calls that awaited a failover

**State:** fixed

**Found by:** a separate test of the whole suite, in which other changes gave a scenario a new schedule.

## How it showed

In a fleet of three with 40% of packets lost, every call for a dead host's machines got 503 two seconds before its lease ended.

## Cause

Gossip suspected the third host for 0.4 s. Two of three were then missing, which was taken for a partition as old as the first one's death.

## Fix

So many must have been missing for a second, unless gossip has given them up.

## Test

`a_try_at_a_checkpoint_does_nothing_at_a_host_that_gets_the_machine_later`, unchanged.

## Cost

Refusals in a real partition may begin up to a second later.
