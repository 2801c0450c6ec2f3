# W814. The repeat of a fork by `count` made a deleted fork again, from a later moment

**State:** fixed

**Found by:** a separate test of leads.

**Reproduction:** wrong/repeated-fork-revives-a-deleted-fork

## How it showed

The first of three forks was deleted. A repeat made it from the parent's present, and got a retryable 502 for ever.

## Cause

Only the first fork could tell the moment.

## Fix

Any fork that lives tells it.

## Test

`a_repeat_takes_its_moment_from_any_fork_that_is_left` and `repeats_of_a_call_for_all_come_to_an_end`, in `testing/sim/tests/sim/fork_sets.rs`

## Cost

A new call with a key looks up its first fork's name. If that has been deleted and the host has heard of no sibling, it looks up every name.
