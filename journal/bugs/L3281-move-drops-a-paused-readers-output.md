# L3281. A move drops the output of a command whose reader pauses for over 30 s

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A client stopped reading events for 45 s, and the machine moved meanwhile. The stream ended in `error` after a sixth of its output.

## Cause

`GuestCall::stream` drove its `Follower` only while the client read. So the host did not attach again after the move, and the agent stopped waiting.

## Fix

A task follows the command for each event stream, and holds what the client has yet to take (`api/guest/backlog.rs`). It acknowledges only what the client has taken, so it holds about 1 MiB at most.
[The decision](../decisions/keeping-output.md) has the alternatives.

## Test

`a_move_costs_readers_that_pause_no_output_and_a_command_no_part_of_its_result`.

## Cost

A stream whose client is behind is charged up to 1 MiB of its token's room for answers. Without room the task waits for the client, as it did before, and a loss ends the stream in `error`.
