# W8k. `is_running` said yes just after a kill had cut the streams

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

When a call breaks, the SDKs ask `/health` why. It said 204 while the delete that had broken the call was being
committed, so JavaScript's SDK did not report a kill. It did the same during a pause.

## Cause

Streams end when a delete or a suspend begins, and a status changes only once that is durable.

## Fix

An owner's status now says that a delete, or a client's suspend, is under way. `/health` waits for its outcome.

## Tests

`linux::e2b_control::a_sandbox_that_is_being_killed_or_paused_is_not_said_to_run` holds the commit, and got 204
without the fix.

## Cost

During a kill or a pause `is_running` waits, and gets 503 if that takes over 9 s. The status is new in format 3.
