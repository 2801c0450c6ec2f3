# L3020. An unforced delete or reboot of a sleeping machine dropped files that had been closed

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it shows

A background job made small files on a volume while its machine fell asleep. After an unforced delete, the volume lacked the last 5 to 23 of them.
It took a bucket that needs 400 ms for a write, or a job in a cgroup of its own, which init does not freeze.

## Cause

The driver gives up on an empty cache after a second, and says so. But a sleep, a snapshot and a superseded guest each had a formula of their own for `is_unsynced`,
and that of a sleep ignored the driver. A paused guest never owed a sync, and a fork lost the mark. This is the rest of [L1893](L1893-files-of-the-last-instant-before-a-sleep.md).

## Fix

`StoppedGuest::new` describes every capture, and notes in `has_cached_files` what the driver has said. Such memory is resumed before a reboot, a restore or a delete that would drop it,
whether its machine is asleep, paused or a new fork.
An image that is made of such a machine with other sizes has its guest sync first, where it was refused. [The decision](../decisions/ending-a-run.md) has the costs.

## Test

`a_sleeper_with_cached_files_syncs_before_any_call_that_drops_its_memory`, asleep and paused, and `a_fork_of_memory_with_cached_files_syncs_before_its_first_reboot`.
