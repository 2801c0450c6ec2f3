# L3285. A flood of new commands keeps running ones from following a move

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A machine was drained while 450 callers asked it for commands. Some commands that had begun got 502, with no output or exit code.

## Cause

Attaching again shared a lane with the starts of new commands (`GuestPool::lane`), and was refused as they were until `RETURN_TIMEOUT` was over.

## Fix

Attaches and acknowledgements have a lane of their own. A follower no longer counts the time in which hosts refuse it.

## Test

`calls_that_wait_for_commands_or_for_bodies_leave_room_for_those_that_end_them`.
