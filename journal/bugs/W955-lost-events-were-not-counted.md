# W955. A webhook's owner was not told of events that were lost

**State:** fixed

**Found by:** reading the code.

## How it showed

Events that waited on a host that crashed were counted nowhere. `given_up` fell to 0 when a host restarted, or had no events left.

## Cause

The counts were only in each sender's memory.

## Fix

Hosts [keep tallies](../decisions/events.md#counting-what-a-webhook-never-gets) in the webhook's record.

## Test

`events_that_are_given_up_or_lost_in_a_crash_stay_counted_and_no_others_are`

## Cost

While a webhook is behind, the fleet reads and writes its project's record up to twice a second. An exit takes up to 2 s longer.
