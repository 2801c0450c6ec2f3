# P957. The last step of a save held up a root disk that was due

**State:** fixed

**Found by:** the simulator, once the fix of P825 had changed its schedules.

## How it showed

On a full link of 2 MiB/s a write got 55 s old, at which its machine stops answering. That happened in 1 schedule of 30.

## Cause

A disk that is due goes between the steps of memory, but a job's last step never looked for one. That step took 14 s, and had no disk in it.

## Fix

It gives way too, unless it saves that disk itself or is too small to need a turn.

## Test

`the_last_step_of_a_save_does_not_pass_a_root_disk_that_is_due`

## Cost

Such a save ends one flush later.
