# P662. A failover waited for a lookup that it no longer needed

**State:** fixed

**Found by:** a separate test of the whole suite, in which other changes gave a scenario a new schedule.

## How it showed

With 800 ms for each call to the bucket, a request was served after 10.001 s.

## Cause

The request was reading its machine's record when the owner's lease ended, and went to a taker only once that read was done.

## Fix

The end of the owner's lease ends the lookup.

## Test

`a_failover_is_in_time_while_every_call_to_the_bucket_takes_800_ms`, unchanged.

## Cost

None.
