# W1421. A pipeline in the background made its command time out

**State:** fixed

**Found by:** a separate test of the fix of [W1251](W1251-waited-script-loses-its-filters-output.md).

**Reproduction:** wrong/background-pipeline-times-its-command-out

## How it showed

`commands.run("seq 3 | worker & echo started", timeout=5)` exited with 0 at once, but E2B's SDK raised `TimeoutException`.

## Cause

The agent waited 10 s for the job's output, whatever the call's deadline.

## Fix

The wait ends 1 s before the deadline, or halfway through a timeout of under 2 s (`crates/guest/agent/src/commands/deadlines.rs`).
The pipe is still read until 0.25 s of silence, or for 0.5 s, since it may hold the command's own last lines.

The oldest call that is still attached decides. If any could, a client that looks for a second would cost the starter its output.

## Test

`linux::commands::a_command_that_has_exited_does_not_time_out_for_the_job_that_it_leaves`

## Cost

What a filter prints after that is dropped. The agent counts from the call's arrival, so a client whose call took most of that second to arrive
may still give up first. A machine with an older agent keeps the bug.
