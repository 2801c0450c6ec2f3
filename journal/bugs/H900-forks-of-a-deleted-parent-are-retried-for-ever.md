# H900. Repeats of a fork by `count` got 502 for ever once the parent was deleted

**State:** fixed

**Found by:** a separate test of ownership.

## How it showed

The parent was deleted during the call. Repeats got a retryable 502 for 150 s, and none named the forks that existed.

## Cause

Every failure after the first fork was reported as 502.

## Fix

A repeat that finds the share closed gets a final 404, or 422 if the parent lives. That names the forks which exist.

## Test

`a_set_whose_parent_has_been_deleted_is_refused_for_good`, in `testing/sim/tests/sim/fork_sets.rs`, and `the_command_line_names_every_fork_that_it_made_though_their_parent_is_deleted_meanwhile`

## Cost

None.
