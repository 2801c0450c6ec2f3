# W3287. A command that timed out after a move is later said not to have

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A machine moved during a command that then timed out. The first answer had `timed_out` true, and a repeat and `…/processes` had false.

## Cause

The guest's clock stands still in a move, so the host's timer fired first. It sent a plain `Kill`, and the agent did not record why.

## Fix

Only the agent times a command out, as in [W3286](W3286-suspended-command-is-timed-out.md).

## Test

`a_move_costs_readers_that_pause_no_output_and_a_command_no_part_of_its_result`.

## Cost

The time for which a guest stands still in a move or a save no longer counts towards a timeout.
