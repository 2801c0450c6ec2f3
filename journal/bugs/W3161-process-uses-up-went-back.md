# W3161. A process used up its machine's `WentBack`

**State:** fixed

**Found by:** a separate test of the fixes to `a353ee4d`.

## How it showed

A thread followed a server's log through a crash. `machine.read` then gave a file's old contents, with no error.

## Cause

A machine and its processes shared the epoch from which they counted on it, and whichever raised first moved that on.

## Fix

Each process has its own. One that `machine.process` makes later does not raise what another has raised, so a loop that makes a new one for each try ends.

## Test

`python_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up` and `typescript_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up`

## Cost

A harness that uses both objects hears of one loss from each.
