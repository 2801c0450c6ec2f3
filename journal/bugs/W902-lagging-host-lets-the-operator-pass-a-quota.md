# W902. A lagging host let the operator's checkpoint pass a quota

**State:** fixed

**Found by:** a reading of the code.

## How it showed

A name passed from the operator to a project. At a host that had not heard of that, the operator's checkpoint skipped `max_stored_mib`, and a fork by `count` made some forks before it met the quota.

## Cause

The replica was believed if it showed a machine in no project.

## Fix

The machine's owner is asked, as it already was for a resize.

## Test

`the_operator_keeps_to_a_quota_through_a_host_that_shows_an_earlier_machine_of_the_name`, in `testing/sim/tests/sim/fork_sets.rs`

## Cost

The operator's checkpoint makes one more call to the owner, as a project's does.
