# P1580. A bucket that had become slow was taken for a swamped one

**State:** fixed

**Found by:** a separate test of the promises `herds` and `failover`.

**Reproduction:** promised/slower-bucket-starves-cold-wakes, promised/slower-bucket-makes-a-failover-late

## How it showed

A quick bucket began to take 0.6 or 0.7 s for each call, with no limit on their number. A failover of 117 machines then took 19.7 s. It took 7.1 s if the bucket had always been that slow.
Since the fix of [P1200](P1200-small-wakes-swamp-a-bucket.md), a host also served only 3 small cold wakes a second, and refused the rest.

## Cause

The limiter's targets went by the lowest latency that the process had ever seen. Every wake and takeover missed its target and lowered its limit, though fewer of them made none quicker.

## Fix

If no wake, takeover or create ran beside a write of the lease, their limits cannot have caused its latency. Their targets now go by the lowest latency since the last such write.
The targets of transfers still go by the lowest ever, since a slow renewal may be waiting behind an upload on a narrow link.

A host that is never free of such work for one renewal does not learn this. That is [P1582](P1582-busy-host-takes-a-slower-bucket-for-swamped.md).

## Tests

`a_failover_is_in_time_on_a_bucket_that_has_become_slow` took 22.8 s without the fix, at 0.6 s a call, and takes 7.7 s.
`a_bucket_that_has_become_slow_with_no_work_is_distant_until_it_is_quick_again` failed without it too.
`the_queue_that_a_fleet_makes_at_a_store_is_not_taken_for_distance` guards the other side.

`a_bucket_that_was_always_slow_is_not_taken_for_overloaded` demanded the bug: that wakes be held back after slow renewals on a host with no work. It now demands that after slow renewals beside a wake.

## Cost

A host that was at rest while others swamped the bucket takes it for distant, as a host that starts then always did. It admits up to eight times as much, until its renewals are quick again.
