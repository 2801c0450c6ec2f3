# W421. A guest with `sleep_while_waiting` could stay awake past its project's cap

**State:** fixed

**Found by:** reading the code.

## How it showed

A guest that used its processor or its own connections never slept, whatever `max_keep_awake_s` was.

## Cause

Its work, and each thaw for its connections, restarted the same clock as a request.

## Fix

The gate keeps the time of the last request apart, also through such pauses. Past the cap, the guest is treated as if it had no such setting.

## Test

`a_guest_that_sleeps_while_it_waits_cannot_pass_that_cap_through_its_own_connections`
