# P1581. The pace of rescues made a failover late on a slow bucket

**State:** fixed

**Found by:** a separate test of the promise `failover`.

**Reproduction:** promised/rescue-pace-makes-a-failover-late

## How it showed

Each call took 0.6 s, and each survivor woke one machine of its own a second. A third of a dead host's 400 machines answered after 10 s, and the last after 11.5 s. Before [the pace](../decisions/stampede.md#a-pace-with-deadlines) it was 8.9 s.

## Cause

A takeover could be held back until 2 s before its answer was due, and its start for 1 s of those. But a takeover and its cold wake are up to six calls in a row, whatever a call takes.

## Fix

The pace leaves time for six calls at the bucket's present latency, and for the start. The start's own wait shrinks as those calls use up the 2 s. Nothing changes while a call takes under 166 ms.

## Test

`the_pace_of_rescues_leaves_time_for_the_calls_to_a_slow_bucket` took 10.9 s without the fix, at 0.6 s a call, and took 8.6 s with it. That was on a bucket that had been quick, with a fix of [P1580](P1580-slower-bucket-is-taken-for-swamped.md) that has since been undone.
The test's survivors now know only the slow bucket, where it takes 10.9 s without the fix and 8.7 s with it. Its earlier case is one of P1580's tests.

The test stops at 0.6 s a call. At 0.78 s, five schedules took 9.8 to 10.5 s, and one of them was late. That is [P1583](P1583-large-failover-on-a-slow-bucket-is-late.md).

## Cost

On a slow bucket rescues are paced less or not at all, so they slow the survivors' own wakes more.
