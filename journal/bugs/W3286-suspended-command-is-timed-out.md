# W3286. A suspended command is killed as timed out if its reader pauses

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A machine was suspended while the reader of a command's events paused. When that went on, the machine was woken, and the command was killed after 8 s of its 20.

## Cause

`Follower::hear` looked at its own timer, which went by the host's clock, before its stream. It was not driven during the pause, so it had not seen the suspend.

## Fix

Only the agent times a command out. A host keeps a timer only for an agent that says that it keeps none, and [follows the command](L3281-move-drops-a-paused-readers-output.md) while its client pauses, so it sees the suspend.
The timer also ended the wait for a guest that had hung. A stream that has missed its keepalive by 30 s now counts as broken, which ends that wait too.

## Test

`polls_take_nothing_from_a_reader_that_is_away_and_a_sleep_nothing_from_a_timeout`.
