# W3160. An SDK's process took another command after a reboot

**State:** fixed

**Found by:** a separate test of the fixes to `a353ee4d`.

## How it showed

On hosts of `a353ee4d`, the wait for `echo first` gave `second`.

## Cause

Since the fix of P3148 a process was only an id in its machine's present epoch. That release's guests count ids from the start at each boot (W3001).

## Fix

A process notes when its command began. After a break it goes on only if the command with its id began then, and otherwise raises `NotFound`: see [the decision](../decisions/late-tries-and-lives.md).

## Test

`python_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up` and `typescript_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up`

## Cost

The list of commands is read once for each `start`, at the first call of a `machine.process`, and after each break. If the read after a `start` fails, that process raises `NotFound` after any break.
