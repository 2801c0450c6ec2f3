# H1440. A fleet on a nearly full `roost bucket` could be unable to delete machines

**State:** fixed

**Found by:** a separate test of the fix of H1330.

**Reproduction:** stuck/upgraded-bucket-refuses-all-with-room-left

## How it showed

Another program's file left 30 MiB of the disk free. Every new object was refused, and so no machine could be deleted.

## Cause

Since [H1330](H1330-small-writes-use-up-the-full-buckets-margin.md), small objects too had to leave room for a copy of the fullest segment, even when that room was gone.

## Fix

[Small objects have small segments](../decisions/full-bucket.md). Once no compaction gains anything, a new one need only leave room for a copy of such a segment, so renewals still go on for ever.
No copy is begun that would not fit.

## Test

`a_disk_with_no_room_to_copy_a_segment_takes_small_objects_and_has_room_after_deletes` failed without the fix.
`a_machine_can_be_deleted_though_another_program_has_nearly_filled_the_buckets_disk` is the reproduction, with a real host.

## Cost

Small objects take a file for each 4 MiB. The last 12 MiB of the disk are kept for renewals and the store's own deletes.
While there is no room to copy a whole segment, its room comes back only once enough of it has been deleted.
