# W1012. Usage did not catch up during a partition

**State:** fixed

**Found by:** a separate test of the record of requests.

**Reproduction:** wrong/usage-in-a-partition-never-catches-up

## How it showed

A healthy host counted machines that the other side had deleted, for as long as the partition lasted.

## Cause

Only the replica said which machines lived, and how much memory they had.

## Fix

[The owners' lists say so too](../decisions/usage.md), and a machine's log decides where they and the replica disagree.

## Test

`each_side_of_a_partition_counts_what_the_other_does_within_a_minute`

## Cost

During a partition, a reader reads the logs of what the other side has made or deleted.
