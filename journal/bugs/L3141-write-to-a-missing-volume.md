# L3141. A write under `/volume` was acknowledged by a machine that had none

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A fork with no volume answered 204, and a crash then took the file.

## Cause

Without a volume the mount point is a plain directory of the root disk, and the agent writes as root.

## Fix

The agent refuses to make or move anything there while that is so, by whatever link it is reached. A read-only mount would stop root's commands too.
It was not chosen, since it would hide the files that machines and images already have there, and fail builds that prepare the directory.

## Test

`a_delete_of_a_mount_point_and_a_write_to_a_missing_volume_are_refused_with_no_effect`

## Cost

A program that used `/volume` as an ordinary directory through the calls on files must use another. A running guest keeps its agent, and so the bug, until it is rebooted.
