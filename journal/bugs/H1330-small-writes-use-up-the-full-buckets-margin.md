# H1330. Small writes used up the margin of a full `roost bucket`

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** stuck/small-writes-use-up-the-full-buckets-margin

## How it showed

After the disk had filled, changes of labels and renewals went on for a while. Then every host gave 503 for good, and no machine could be deleted.

## Cause

The fix of H1043 kept a margin of 4.5 MiB. But garbage was reclaimed only from a segment that was half dead, which could take 32 MiB of it.

## Fix

[Room is kept for a copy of any segment](../decisions/full-bucket.md), and a write that does not fit waits until garbage has been reclaimed, wherever that lies.
A delete, or a small object in another's place, is never refused.

## Test

`a_full_disk_takes_small_writes_for_ever_and_gives_back_the_room_of_a_few_deletes`,
`a_disk_that_small_objects_have_filled_still_takes_renewals`

## Cost

About 88 MiB of the disk stays unused, or a sixth of one under 512 MiB. An object that is larger than a segment keeps its own size free.
On a full disk a write may wait while a segment is copied.
