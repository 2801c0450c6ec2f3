# P31. Deleting a parent and then its forks cost a million listings, and freed nothing for minutes

**State:** fixed

**Found by:** a tester of the core, on `821b80c3`.

**Attacked:** yes

## How it showed

With no fault, a machine was forked at 1,500 moments and deleted, and then all its forks were. Five minutes later two hosts had made 1.2 million listings,
and the bucket still held everything.

## Cause

Each fork's collection went on to its parent, and listed the pins of each of that parent's shares. Nothing merged those passes.

## Fix

A host makes one such pass over a parent at a time, and one more waits for all the forks that come meanwhile (`crates/core/fence/src/gc.rs`). The pins of
over 16 shares are first listed together, and only the shares that have any are looked at.

## Tests

In the simulator, `the_forks_of_a_deleted_parent_are_collected_in_calls_that_grow_only_with_their_number` failed without the fix.

## Cost

An ancestor whose forks are deleted together is collected up to 5 s later.

## A long chain

**Found by:** a tester of the fix for P19

When the last of a chain of 250 forks was deleted, its ancestors were collected at one every 2 s, so that 95 were left after five minutes. Each waited for its own
deletes before it let go of its parent. It now lets go first, and the next is collected meanwhile. `the_ancestors_of_a_chain_do_not_wait_for_each_others_deletes`
failed without that.
