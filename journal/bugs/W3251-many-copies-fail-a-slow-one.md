# W3251. A slow copy was told that its machine had gone back, after many others had passed it

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

While one `roost cp /dev/stdin` waited for its pipe, 1,100 small copies went to the same machine. The slow one failed, in the machine's first epoch.

## Cause

The agent remembered the last 1,024 copies, finished ones too, and took one that it had dropped for proof of going back.

## Fix

A copy that has been confirmed moves to a list of its own, and so crowds out none that is under way. A download now confirms too. The list of the others, which holds those that failed, has room for 16,384. Once that has overflowed, the error names both possible causes.

## Tests

`a_slow_copy_outlasts_any_number_of_finished_ones` and `a_copy_that_was_crowded_out_is_told_that_it_may_have_been`.

## Cost

One more call for a download, and up to 256 KiB in the agent. A running guest keeps its old agent until it is rebooted.
