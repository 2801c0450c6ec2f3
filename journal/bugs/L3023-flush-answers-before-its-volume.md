# L3023. A flush was answered before the volume had the writes that sent no flush

**State:** fixed

**Found by:** reading `a353ee4d`.

## How it shows

In the simulator, a flush got 200 while the volume lacked a write from before the call. That took a commit of over 500 ms, or a guest whose flushes save no memory.

## Cause

Only the capture of memory waited for the volume, and a flush that gave the memory up gave that wait up too.

## Fix

The volume's commit is part of a flush's sync. If it makes no progress, the flush gets 503.

## Test

The two tests of [L3021](L3021-delete-drops-synced-volume-writes.md).
