# P1270. A warm wake of a Linux machine that is never idle waited for the bucket

**State:** fixed

**Found by:** a review of the changes to the promises.

## How it showed

A request that woke such a machine waited for one write, for up to 2 s. `warm-wake` had been given an exception for that.

## Cause

The fix of [P825](P825-crashed-guest-that-must-run-is-left-asleep.md) wrote the mark before the answer.

## Fix

The owner tells its crash monitor and its witnesses. Whoever ends its lease writes those wakes into that. See [the decision](../decisions/reasons-to-run.md#a-host-that-crashes-just-after-a-requests-wake).
The promise has its old words again.

## Test

`a_warm_wake_waits_for_no_write_and_yet_outlives_its_host`, and e2e `linux::trouble::a_wake_that_is_in_no_log_outlives_the_crash_of_a_lone_host`.

## Cost

Each such wake sends one local datagram, and waits for one call to each witness, for 250 ms at most. An ended lease may be 15 KB larger.
