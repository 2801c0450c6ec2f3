# W807. A fork by `count` got 507 just after slots were freed

**State:** fixed

**Found by:** a separate test of ownership.

**Reproduction:** wrong/fork-by-count-says-full-with-free-slots

## How it showed

With 29 of 30 slots free, a host that had missed 0.4 s of gossip refused 20 forks.

## Cause

It counted slots from its replica.

## Fix

It asks every host how many it has, unless its own are enough.

## Test

`slots_are_counted_by_their_hosts_and_not_by_a_replica_that_lags`, in `testing/sim/tests/sim/fork_sets.rs`

## Cost

A call for more forks than its host has slots lists the leases and calls each host twice. A host of an earlier build can say only whether it has any slot. Its number then comes from the replica, which is given about 5 s to catch up before a 507.
