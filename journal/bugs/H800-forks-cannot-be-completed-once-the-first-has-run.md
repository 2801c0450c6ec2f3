# H800. A fork by `count` that was cut short could not be completed once its first forks had run

**State:** fixed

**Found by:** a separate test of the record of requests.

**Reproduction:** stuck/forks-cannot-be-completed-once-the-first-has-run

## How it showed

A host was killed while it made 60 forks, and those that existed were rebooted. A minute later every repeat got a retryable 502.

## Cause

A fork removed its pin once it read none of its parent's packs, and the parent then closed the share.

## Fix

The last fork is made after all the others. Their records name it, and they keep their pins until it has been born. [The decision](../decisions/sets-of-forks.md) has the options.

## Test

`a_parent_keeps_the_moment_of_a_set_until_that_is_whole_and_no_longer`, in `testing/sim/tests/sim/fork_sets.rs`

## Cost

A call for three or more waits for one more birth. The parent of an unfinished set keeps that moment's packs until it or those forks are deleted. A host of an earlier build still removes its forks' pins, and if no pin is left the repeat gets a final 422.
