# H1440. A fleet on a nearly full `roost bucket` can be unable to delete machines

**State:** open

**Found by:** a separate test of the fix of H1330.

**Reproduction:** stuck/upgraded-bucket-refuses-all-with-room-left

## Known issue

`roost bucket` refuses every new object once its disk has under about 72 MiB free, so no machine can be deleted. Its own pages never take that room, but an earlier build, another program
or very many small objects can. Make room on the disk. `testing/blackbox/known-bugs/run H1440` shows it.

## Cause

Since [H1330](H1330-small-writes-use-up-the-full-buckets-margin.md), `needed_bytes` keeps the room for a copy of the fullest segment from small objects too. `4f9b157d` went on until the disk was full, and was then stuck for good.

## What has been tried

Nothing yet. Small objects could have half of that room once no compaction gains any, but renewals could then fill the rest. Copying a segment in parts would need less room.
