# P1583. A large failover can be slightly late while each call to the bucket takes 0.78 s

**State:** open

**Found by:** the test of [P1581](P1581-rescue-pace-makes-a-failover-late.md), of which it may be the rest.

## Cause

It has not been traced, and no fix has been tried. It has been seen only in the simulator.

## Known issue

With 400 machines on a dead host, two busy survivors and 0.78 s for each call to the bucket, the last machine can answer after 10.5 s. That is against `failover`.
`known_bug_a_paced_failover_is_in_time_while_every_call_takes_780_ms` shows it.
