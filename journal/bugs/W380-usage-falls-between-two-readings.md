# W380. A project's usage could fall between two readings

**State:** fixed

**Found by:** the mix `projects` of [the check from outside](../runs/outside-checks.md#4f9b157d).

**Reproduction:** wrong/billed-time-goes-back

## How it showed

With no fault, one host said 29 s, and the next 14 s.

## Cause

Each host answered from its own copy of the records for 5 s.

## Fix

A call goes by a reading that began after it came. Only quotas use the copy.

## Test

`what_forks_keep_counts_once_and_no_move_or_crash_changes_a_figure`

## Cost

Each call lists the records, and reads those that have changed.
