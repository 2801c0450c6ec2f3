# P632. A save on a narrow link was answered 14 to 21 s after it was asked for

**State:** fixed

**Found by:** five of 12,000 fresh seeds of the simulator with `--large`, on `4f9b157d`.

## How it showed

Each call got its 502 more than 10 s after its data had last moved, against `answer-in-time`.

## Cause

There were two. In the seeds 22541532356068, 64717852112561 and 214707184547330, the call's time began again when a late answer to an entry came. In 258145288121534 and 162596980026410, a long call's last attempt waited for a move, and the step after it was then given 9 s afresh.

## Fix

A small entry counts as progress from when it was sent, and one of under 16 KiB does not count. An owner's report says when the data last moved, in a field that earlier builds ignore, and the call's next step counts from then.

## Test

`the_late_answer_to_a_small_entry_is_no_new_progress` and `a_fork_whose_data_has_stopped_moving_gets_no_fresh_time_to_be_placed`.

## Cost

Such a call gets its 502 sooner, where it might still have succeeded.
