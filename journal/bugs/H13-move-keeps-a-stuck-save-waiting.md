# H13. A save that was stuck went unanswered for as long as a drain waited for requests

**State:** fixed

**Found by:** fresh seeds of the simulator on `6a99c521`, such as 157955150518442. It has not been shown on real processes.

**Attacked:** by reading

## How it showed

About one seed in 1,000 broke `answer-in-time`. A flush, a checkpoint or a fork took 10 to 18 s, while none of its data moved.

## Cause

The fix for [P2](P02-move-fails-a-slow-request.md) lets a move wait for its guest's requests. It kept the move's caller waiting
by the flag that says that a guest is syncing, and so every other save of that machine took the wait for progress.

## Fix

The wait has a flag of its own, which only a move and the host's exit go by.

## Test

`a_move_that_waits_for_a_request_is_no_progress_of_a_save_that_is_stuck` took 27.6 s without the fix.

## Cost

None.
