# W901. A fork by `count` that was to be repeated lost its room in the quota

**State:** fixed

**Found by:** a separate test of ownership.

## How it showed

After a 502 the repeat got 429, and its client never heard of the fork that had been made.

## Cause

The reservation was kept only if some fork was in doubt, and not if one had been refused for the moment.

## Fix

A call with a key keeps it after any retryable error. A repeat that comes too late for that gets a 429 which names the forks.

## Test

`a_set_that_waits_for_its_repeat_keeps_its_room_in_the_quota`, in `testing/sim/tests/sim/fork_sets.rs`

## Cost

The room is kept for 60 s, even if no repeat comes.
