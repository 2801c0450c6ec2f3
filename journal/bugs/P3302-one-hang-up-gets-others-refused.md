# P3302. One client that hangs up gets others in a long queue refused

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

If a client resets its connection while requests wait about 6 s for a guest, the oldest of those get a retryable 503 with seconds to spare, against `x-backlog`.

## Cause

After a hang-up the newest request went first for up to a second, but the forecast by which requests were refused reckoned as if that lasted for ever.

## Fix

The forecast is gone, and a hang-up gives the newest requests four turns in place of a second.

## Tests

`one_client_that_gives_up_starves_nobody_in_a_queue_that_is_never_empty`

## Cost

None is known.
