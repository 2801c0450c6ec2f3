# P539. A host that lagged let the operator resize past a quota

**State:** fixed

**Found by:** a separate test of projects.

**Reproduction:** promised/lagging-host-resizes-past-the-quota

## How it showed

A machine got 1,024 MiB under a quota of 256.

## Cause

A machine that the replica lacked passed for one in no project.

## Fix

A resize always asks the owner, and so do checkpoints and forks of a machine that the replica lacks.

## Test

`the_operator_cannot_resize_past_a_quota_through_a_host_that_has_not_heard_of_the_machine`

## Cost

Those calls ask the owner once more.
