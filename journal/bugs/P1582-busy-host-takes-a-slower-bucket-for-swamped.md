# P1582. A host that is never free of cold wakes takes a slower bucket for a swamped one

**State:** open

**Found by:** the fix of [P1580](P1580-slower-bucket-is-taken-for-swamped.md), of which it is the rest.

## Cause

A host learns that the bucket has become distant only from a renewal that ran beside no cold wake, takeover or create. Once its limits have fallen below the demand, it has no such renewal.

For wakes of 1 MiB or more, and for takeovers, this is as old as the limiter. For small wakes it came with the fix of [P1200](P1200-small-wakes-swamp-a-bucket.md).
That fix is kept, since without it a whole fleet could collapse after a wipe, and to undo it would help only small wakes.

## What was tried

A renewal also counted as alone if at most four wakes were in flight. That passed the test below. But a few wakes from each of many hosts can fill a bucket, and each host then takes the queue for distance and sends more.
In `the_queue_that_a_fleet_makes_at_a_store_is_not_taken_for_distance` the slowest call rose from 0.6 s to 3.3 s, which is longer than a lease.

Two other ways were not tried. All hosts could pause such work at the same moment, to time a renewal. Or a host could raise its limits on trial, and go back if the latency follows.

## Known issue

If the bucket becomes much slower while a host always has some cold wake, takeover or create under way, that host takes it for overloaded. At 0.7 s a call it serves about 3 cold wakes a second and refuses the rest,
and its share of a failover is late. That lasts until the bucket is quick again, or the host is free of such work for one renewal of its lease. It is against `herds` and `failover`.
`known_bug_wakes_keep_their_pace_if_the_bucket_becomes_slow_while_some_are_running` shows it.
