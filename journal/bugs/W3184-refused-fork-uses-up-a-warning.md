# W3184. A refused fork used up the warning of a crash

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

After a crash, a fork got 429 or 507, with no warning. Two minutes later the status no longer showed the loss, and no save told of it.

## Cause

The parent's owner counted a share as a save whose client had been told.

## Fix

A share counts for nothing. The host that answers the fork tells the owner, once the fork exists.

## Test

`a_fork_that_is_refused_does_not_use_up_the_warning_of_a_crash`

## Cost

One more entry in the parent's log after each crash. A fork through a host of format 7 does not tell a newer owner, so the warning then lasts until another save.
