# L1890. A guest that crashed just after a failover lost writes that it had synced

**State:** fixed

**Found by:** a separate test of the fix for [L1062](L1062-unsynced-files-can-be-older.md). No release had it.

## How it showed

An emulated guest was resumed after its host's crash. Its first command wrote a file with `fsync`, and was answered. Its QEMU was then killed, and the file was gone, which broke
`disk-flushed`. `51536816` kept the file. The same goes for any memory that was saved unsynced, such as a checkpoint that was taken during a request.

## Cause

Such memory may have the only copy of old files, so a crash of the guest goes back to it until the guest has synced. The first sync was put off for 4 s, and answers left meanwhile.
The oracle excused that too, as a guest that does not sync.

## Fix

The guest's first write to its root disk begins that sync, and answers and packets wait for it, for at most 2.25 s. No commit is needed. A guest that only reads is not held up.

## Test

`a_guest_that_crashes_just_after_it_was_resumed_unsynced_keeps_the_writes_that_it_has_answered`.

## Cost

After such a resume, one answer may wait for one sync.

## What is left

A guest that crashes before that sync has ended, or that has finished none for a minute, still goes back to its saved memory. Its root disk lacks old files, and that memory lacks its
last writes, so no state has both. `disk-flushed` now says so.
