# W3151. A wait that was cancelled dropped output, and stalled its command

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The next wait lacked the first lines, with `truncated` false. Meanwhile the command stood still for 30 s. A second wait gave no output, an async callback never ran, and `timeout_s=None` meant 60 s.

## Cause

`wait` gathered output in a variable of its own, and told the agent that it was leaving only at the close of a generator.

## Fix

The process keeps the output, and every way of leaving tells the agent. Callbacks are awaited, and `None` means no limit.

## Test

`python_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up` and `typescript_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up`

## Cost

A process holds its output for as long as the object lives.
