# W1564. Restarts multiplied a failing webhook's events

**State:** fixed

**Found by:** a separate test of the core.

**Reproduction:** wrong/restarts-multiply-a-webhooks-events

## How it showed

While a receiver was failing, seven rolling restarts turned 20 waiting events into 18,352. Every copy was posted.

## Cause

A starting host looks for left events before it has met its peers, so it also inherits those of living heirs. At its exit it left every copy, for the next host to add to.

## Fix

A host leaves each event once for each webhook. Each host can then hold only one copy for each object that is left in the bucket.
Dropping a copy as it is inherited was not chosen: its object would be deleted, perhaps with the only copy that outlives a crash.

## Test

`restarts_do_not_multiply_the_events_that_await_a_retry`, which had 2,385 copies of one event without the fix.

## Cost

None. After restarts a receiver may still get a few copies, as `events` allows, and `pending` counts each.
