# L3140. A refused delete of `/volume` had erased the volume

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The call got 422, and all the volume's files were gone.

## Cause

The agent emptied a tree before it tried the top, which for a mount point must fail. A path that ended in `..` failed as late.

## Fix

It first looks for mounts in the tree, and tries to remove the top. Only "not empty" lets it go on. Any later failure has the code `internal`,
as has that of an upload whose file has begun to change.

## Test

`a_delete_of_a_mount_point_and_a_write_to_a_missing_volume_are_refused_with_no_effect`, `a_removal_that_is_refused_has_removed_nothing`

## Cost

A tree's removal reads the table of mounts. A running guest keeps its agent, and so the bug, until it is rebooted.
