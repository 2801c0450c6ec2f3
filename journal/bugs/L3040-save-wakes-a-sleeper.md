# L3040. A save woke a sleeper with cached files, and cost its checkpoint its memory

**State:** fixed

**Found by:** a test of the fix of [L3020](L3020-sleeper-drops-its-cached-files.md), before its release.

## How it shows

A job wrote to a volume until its machine was suspended. A flush, a checkpoint, a fork or a snapshot then left the machine running.
Its job changed the volume, so a restore of that checkpoint booted.

## Cause

Those calls resumed memory that had cached files, as a client's wake does. So did a restore of the very state that the machine slept in.

## Fix

A save resumes only memory that `is_unsynced`, as in `a353ee4d`. That left [L3041](L3041-save-of-a-sleeper-leaves-files-in-memory.md), whose fix runs any other guest only until it has synced.
A restore makes no sync if its checkpoint is the sleeper's saved state, since the cached files are then in the memory that it restores.
A restore of any other checkpoint still syncs first, and boots if that writes to the volume.

## Test

`a_sleeper_that_never_stops_writing_runs_for_one_save_and_sleeps_through_others_and_a_restore`, asleep, paused and suspended.
