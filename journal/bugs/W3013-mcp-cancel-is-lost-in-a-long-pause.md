# W3013. An MCP cancel is accepted and lost if the host that serves its call is paused for long

**State:** fixed

**Found by:** a separate test of the fix of W3254, which leaves this.

## How it showed

The host that served an MCP `run` was paused for 25 s. A cancel that went to another host got 202, and the command ran on until its timeout.

## Cause

`tell_of_cancel` forgot a host once that counted as gone, though its calls outlast its lease.

## Fix

A host stays among the untold for an hour after its lease has ended, unless it is known to have exited. It is told once it has a new lease.

## Test

`a_cancel_reaches_a_host_that_was_paused_for_long_or_is_refused`.

## Cost

For an hour after a host has fallen silent, a cancel with no session takes up to 9 s and gets 503, even if it has had its effect.
