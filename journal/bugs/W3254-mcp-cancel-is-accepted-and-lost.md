# W3254. An MCP cancel got 202 and was lost

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

It came to a host that was cut off from the serving one for 5 s. The command was never killed.

## Cause

Each peer was told once, and the answer did not depend on who had heard.

## Fix

A host goes on telling those that have not heard, for up to an hour or until they are gone, and for 1,024 cancels at most.

A cancel with no session must not come late, since a later call may have the same name. So that one, like any past the bound, is repeated only while its client waits, and gets 503 if a host has not heard by then.

A 503 for every such cancel would have been simpler, but a client need not repeat a notification.

## Tests

`a_cancel_that_is_accepted_reaches_a_host_that_was_cut_off_and_one_that_is_refused_never_does`

## Cost

While any host is out of reach, a cancel with no session takes up to 9 s and gets 503, even if it has had its effect.
