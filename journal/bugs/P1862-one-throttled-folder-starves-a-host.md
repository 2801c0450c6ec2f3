# P1862. One throttled folder starves a whole host of the bucket

**State:** fixed

**Found by:** a separate test of `51536816`, on real processes. [The simulator](../decisions/simulated-cpu.md#the-peak-load) shows it too.

## How it showed

While the store answered `SlowDown` to the writes of one volume, 290 of 300 writes to the host's other volumes failed. With 5% of all calls refused, cold wakes took 32 times as long at p99.

## Cause

A host had one rate limit for all its calls, and each refusal cut it by 30%, down to two calls a second. S3 throttles by prefix. A refused upload also kept its room on the link.

## Fix

[Calls back off by themselves first, then by folder, and only then by host.](../decisions/backing-off.md)

## Test

`one_throttled_volume_holds_up_no_other_volumes_writes`, `cold_wakes_take_under_three_times_the_usual_while_a_twentieth_of_calls_are_refused` and `throttled_folders_are_sent_little_and_hold_up_no_other_folder`
