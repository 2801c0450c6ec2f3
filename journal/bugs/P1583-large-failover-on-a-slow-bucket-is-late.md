# P1583. A large failover can be slightly late while each call to the bucket takes 0.8 s

**State:** open

**Harm:** low

**Found by:** the test of [P1581](P1581-rescue-pace-makes-a-failover-late.md), of which it may be the rest.

## Cause

The lease ends after about 4.4 s, and the calls that must follow each other take 4.7 s more, which leaves room for about one. It has been seen only in the simulator.

A host's 200 takeovers also waited for its 256 calls in flight, so requests now get twice as many of a distant bucket. With that, 22 schedules took 9.6 to 9.9 s, and the next took 10.2 s. That last wait has not been traced.
With the scheduler for the CPU, 48 schedules at 0.78 s were all in time. The promise reaches to 0.8 s, where the first is late, so the test now uses that.

## On a still slower bucket

This is what was left of [L14](L14-slow-bucket-costs-a-lease.md). At 1.2 s a call even one machine's failover takes about 16 s, and 20 s in the worst of eight schedules.
A fenced takeover is several calls in a row, so some latency defeats any fixed time, and `failover` is promised only up to 0.8 s. No memory is lost:
`a_failover_on_a_still_slower_bucket_is_only_late`. A host could read the log and pages of a machine that is asked for while it waits for the lease, which is untried.

## Known issue

With 400 machines on a dead host, two busy survivors and 0.8 s for each call to the bucket, the last machine can answer after 10.1 s. That is against `failover`.
`known_bug_a_paced_failover_is_in_time_while_every_call_takes_800_ms` shows it.
