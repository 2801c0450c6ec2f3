# P27. A parent that was forked often could no longer be forked, and kept its deleted forks' data

**State:** fixed

**Found by:** a tester of the core, on `821b80c3`.

**Attacked:** yes

## How it showed

With no fault, eight clients wrote to one machine, forked it and deleted the fork, about 24 times a second. After 400 s the bucket held 400 MiB, and
still 250 MiB ten minutes later. After 421 s a fork got 422 for having 4,096 moments, though the fleet had no fork at all.

## Cause

A host released shares one at a time, each with two commits, which came to about three a second. The more there were, the longer it then rested.

## Fix

It looks at eight shares at once, closes all of a machine's unused ones in one commit, and drops them in another. After a round that dropped any, it takes
the shortest rest (`crates/core/node/src/background/shares.rs`).

## Tests

In the simulator, `the_shares_of_deleted_forks_are_released_as_fast_as_forks_can_make_them` failed without the fix.

## Cost

A host on which forks come and go lists the pins of all its shares every 15 s, where it took up to 120 s. Those listings are background work.
