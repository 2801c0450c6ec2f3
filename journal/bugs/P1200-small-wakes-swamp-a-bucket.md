# P1200. Small cold wakes could swamp a bucket that was short of calls

**State:** fixed

**Found by:** [a simulated fleet of 40](../decisions/wipe-at-peak.md), which sometimes collapsed after a wipe.

## How it showed

Takeovers came in bursts, with little served between them. With seed 4, 28,644 requests were never served.

## Cause

The limiter weighed a cold wake only by its bytes, and its limit never falls below 1 MiB. That is dozens of small wakes from each host, however slow the bucket has become.
Their reads then queued at the bucket for seconds, ahead of every claim and every write to a volume.

## Fix

Cold wakes have a second adaptive limit, on their number. It can fall to two, whatever their size.

## Test

`small_wakes_leave_no_lasting_queue_at_a_store_that_is_short_of_calls`

## Cost

A burst of small cold wakes begins with 16 at once on each host, and doubles with each quick round.
