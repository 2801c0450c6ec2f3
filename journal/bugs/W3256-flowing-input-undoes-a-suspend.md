# W3256. `roost exec` undid a suspend while it was sending input

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The suspend got 200, and the machine ran again at once, with the `exec` still attached.

## Cause

The next piece of input came while the suspend was under way and the stream had yet to break. It waited, and woke the machine like any request.

## Fix

Input, its end and a resize are sent with `?wake=false`, which the owner refuses rather than wake the machine. An attached stream keeps a machine awake, so input never needs to wake one. Older hosts and all agents ignore the query.

## Tests

`input_that_flows_does_not_undo_a_suspend`

## Cost

The fix needs both the new command line and a new owner.
