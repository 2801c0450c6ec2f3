# P1583. A large failover was slightly late while each call to the bucket took 0.8 s

**State:** fixed

**Found by:** the test of [P1581](P1581-rescue-pace-makes-a-failover-late.md).

## How it showed

With 400 machines on a dead host, two busy survivors and 0.8 s for each call to the bucket, the last machine answered after 10.16 s. That is against `failover`. It was seen only in the simulator.

## Cause

The lease ends after about 4.4 s, and a takeover is five calls in a row. So all 400 had been taken over after 8.5 s. But only 118 guests started then. Another 191 started one call later, and 91 after two.

A takeover prefetches for its wake while its claim is written and confirmed, which is three calls. It asked once whether the bucket had headroom for that. In a large failover all ask in the same instant,
so the first fill the limit on cold wakes, and the rest did without. The limit then stood empty for two calls.

Earlier attempts blamed the limit on calls in flight, and the pace of takeovers. Twice as many calls of a distant bucket helped, and that stays.

## Fix

The prefetch waits for headroom for as long as the claim is under way (`prefetch_for` in `crates/core/node/src/machine/takeover.rs`). In 48 schedules the last machine now answers after 8.50 to 8.75 s.

## Test

`a_paced_failover_is_in_time_while_every_call_takes_800_ms`, in the simulator. It is the test that was expected to fail, unchanged.

## Cost

A takeover that waits for headroom sets a timer every 20 ms. A bucket that has none throughout is spared the reads, as before.

## On a still slower bucket

This is what was left of [L14](L14-slow-bucket-costs-a-lease.md). At 1.2 s a call even one machine's failover takes about 16 s, and 20 s in the worst of eight schedules.
A fenced takeover is several calls in a row, so some latency defeats any fixed time, and `failover` is promised only up to 0.8 s. No memory is lost:
`a_failover_on_a_still_slower_bucket_is_only_late`. A host could read the log and pages of a machine that is asked for while it waits for the lease, which is untried.
