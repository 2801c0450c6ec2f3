# P3148. After a restore, a process raised `WentBack` at every call

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A server could not be killed after its harness had restored a checkpoint.

## Cause

A process had an epoch of its own, which only a success advanced.

## Fix

It uses its machine's. One whose output was partly read raises `WentBack` once, since that output may now differ, and then reads from the start.

## Test

`python_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up` and `typescript_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up`

## Cost

None.
