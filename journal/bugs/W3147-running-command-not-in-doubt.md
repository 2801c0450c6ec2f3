# W3147. `exec` said that a command which ran had had no effect

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The fleet was out of reach during a command, and the error was not `in_doubt`.

## Cause

The read of the status after a break raised an error of its own, and a read is never in doubt. So did that after a refused epoch.

## Fix

The doubt belongs to the call, and is put on whichever error ends it.

## Test

`python_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up` and `typescript_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up`

## Cost

None.
