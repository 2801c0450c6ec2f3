# L591. The format rose while an older host was stopped, and shut it out with its guests

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** lost/format-rises-over-a-paused-host

## How it showed

The last host of format 5 was stopped for 10 s. When it ran again it was refused a lease and exited, and its running machine lost its memory.

## Cause

The host that raises the format passed over every lease that had ended.

## Fix

It passes over such a lease only if its host [is gone](../decisions/absent-hosts.md), or a new lease has been taken at its address.

## Test

`the_format_waits_for_a_stopped_host_and_not_for_one_that_is_gone` failed without the fix.

## Cost

The format rises up to 20 s later if the last old host's computer falls silent.
