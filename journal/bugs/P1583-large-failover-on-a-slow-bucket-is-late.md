# P1583. A large failover can be slightly late while each call to the bucket takes 0.78 s

**State:** open

**Found by:** the test of [P1581](P1581-rescue-pace-makes-a-failover-late.md), of which it may be the rest.

## Cause

It has not been traced, and no fix has been tried. It has been seen only in the simulator.

## On a still slower bucket

This is what was left of [L14](L14-slow-bucket-costs-a-lease.md). At 1.2 s a call even one machine's failover takes about 16 s, and 20 s in the worst of eight schedules.
A fenced takeover is several calls in a row, so some latency defeats any fixed time, and `failover` is promised only up to 0.8 s. No memory is lost:
`a_failover_on_a_still_slower_bucket_is_only_late`. A host could read the log and pages of a machine that is asked for while it waits for the lease, which is untried.

## Known issue

With 400 machines on a dead host, two busy survivors and 0.78 s for each call to the bucket, the last machine can answer after 10.5 s. That is against `failover`.
`known_bug_a_paced_failover_is_in_time_while_every_call_takes_780_ms` shows it.
