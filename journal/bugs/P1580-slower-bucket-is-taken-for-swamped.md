# P1580. A bucket that has become slow is taken for a swamped one

**State:** fixed

**Found by:** a separate test of the promises `herds` and `failover`.

**Reproduction:** promised/slower-bucket-starves-cold-wakes, promised/slower-bucket-makes-a-failover-late

## How it shows

A quick bucket began to take 0.6 or 0.7 s for each call, with no limit on their number. A failover of 117 machines then took 19.7 s. It took 7.1 s if the bucket had always been that slow.
A host also served only 3 small cold wakes a second, and refused the rest.

## Cause

The limiter's targets went by the lowest latency that the process had ever seen. Every wake and takeover missed its target and lowered its limit, though fewer of them made none quicker.

For wakes of 1 MiB or more, and for takeovers, this is as old as the limiter. For small wakes it came with the fix of [P1200](P1200-small-wakes-swamp-a-bucket.md).
That fix is kept, since without it a whole fleet could collapse after a wipe, and to undo it would help only small wakes.

## What was tried

In `6cd4ad13`, a renewal that ran beside none of its host's wakes, takeovers or creates counted as the bucket's distance, and raised their targets. A simulated failover at 0.6 s a call fell from 22.8 s to 7.7 s.
A host that was never free of such work for one renewal still had the bug, which was listed as P1582.

That fix was undone after a separate review. A resting host's renewal waits behind the other hosts' calls, so it takes their queue for distance, and its next burst makes the queue longer.
In a test of the limiter in virtual time, 40 hosts share a store that serves 16 calls at a time. Some always have wakes waiting, and the others rest for a whole renewal between bursts.
This is the slowest call of the third minute:

| Hosts that rest | 0 | 4 | 10 | 20 | 40 |
| --- | --- | --- | --- | --- | --- |
| Bursts of 64, with that fix | 0.60 s | 0.72 s | 1.28 s | 2.68 s | 3.52 s |
| Without it | 0.60 s | 0.58 s | 0.64 s | 0.60 s | 0.80 s |
| Bursts of 256, with that fix | 0.60 s | 2.28 s | 4.96 s | 4.28 s | 6.84 s |
| Without it | 0.60 s | 0.60 s | 0.60 s | 0.64 s | 0.76 s |

A lease's term is 2.5 s, and a lost lease is worse than a late answer. This was not tried on real processes. `hosts_that_rest_between_bursts_do_not_take_the_fleets_queue_for_distance` now guards against it.

In a variant, a renewal also counted if at most four wakes were in flight. In `the_queue_that_a_fleet_makes_at_a_store_is_not_taken_for_distance` the slowest call then rose from 0.6 s to 3.3 s.

## Fix

A host [believes a higher latency on trial](../decisions/bucket-distance.md), and goes back if the latency follows its work.

## Test

`a_failover_is_in_time_on_a_bucket_that_has_become_slow`, `a_paced_failover_is_in_time_on_a_bucket_that_has_become_slow`, `a_bucket_that_has_become_slow_with_no_work_is_taken_for_distant`
and `wakes_keep_their_pace_if_the_bucket_becomes_slow_while_some_are_running`
