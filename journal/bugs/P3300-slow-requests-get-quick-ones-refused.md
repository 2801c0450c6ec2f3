# P3300. A few dozen slow requests get the quick ones behind them refused

**State:** fixed

**Harm:** high

**Found by:** a separate test of `a353ee4d`.

## How it showed

If about 40 requests that keep a guest's processor busy come just ahead of over 100 quick ones, many of those get a retryable 503 though all had time. That is against
`x-backlog`.

## Cause

A request was refused for good by the pace of the last 24 to 64 turns, as if every request that waited would cost as much.

## Fix

The forecast is gone. A request is refused only when a quarter of a second is left to its deadline.

## Tests

`slow_requests_do_not_get_the_quick_ones_behind_them_refused`, `of_a_burst_all_that_fits_in_the_deadline_is_served_and_the_rest_is_refused_only_then`

## Cost

Under lasting overload a refusal takes 8.75 s, where most took milliseconds.
