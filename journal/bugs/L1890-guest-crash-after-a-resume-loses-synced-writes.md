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

The guest syncs as soon as it is resumed, and no answer or packet leaves until it has. No commit is needed. If it crashes before that, its start has failed, and nobody has seen its writes.

## Test

`a_guest_that_crashes_just_after_it_was_resumed_unsynced_keeps_the_writes_that_it_has_answered`.

## Cost

After such a resume, the first answer waits for one sync. A flush usually saves an empty cache, which needs none.
