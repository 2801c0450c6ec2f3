# L1893. A file from the last instant before a sleep can be lost soon after the wake

**State:** limit

**Found by:** a separate test of the fix for [L1062](L1062-unsynced-files-can-be-older.md).

## How it shows

An emulated guest with a volume wrote about 80 small files a second in the background, and was suspended. It was woken 65 s later, listed 493 files, and wrote to its volume. Its host was then
killed, and the machine booted with 489. The other four were written between the start of the sleep's sync and the stop.

## Why it stays

Those files are in the saved memory alone, and the write to the volume voids that. By the guest's running time they were a second old, and nobody had synced them.
A host cannot tell whether there are any, so to wait for them would put a sync, and often a commit, into every wake of a machine with a volume. Freezing the guest's programs from before that
sync until the wake would remove them, and needs a new call of init. That was not built.

## What holds

Every file that was written before the sleep was asked for is on the saved disk, and so is every file of a request that was answered before the sleep:
`a_suspend_syncs_again_for_a_request_that_was_answered_during_its_first_sync`.
