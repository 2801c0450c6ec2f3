# W1129. What machines kept of a deleted image counted for nothing

**State:** fixed

**Found by:** a separate test of the fix of W983.

**Reproduction:** wrong/deleted-images-bytes-count-for-nothing

## How it showed

A project built an image, made a machine from it and deleted the image. Its usage fell from 113 MiB to 0, so it could repeat that under any quota.

## Cause

A machine counted for no pack of any image, and only an image's record said which builds were its project's.

## Fix

The id of a project's build ends in 32 bits of a hash of the project's name, so a pack's name shows whose it is. Machines count for their
project's packs, and a pack that both machines and images keep counts once.

A field in the machine's record would have had to pass through every create and fork, and so through calls that old hosts read.

## Test

`what_machines_keep_of_a_projects_image_counts_once_before_and_after_it_is_deleted`

## Cost

Hosts' lists of holdings grow by those images' commits. Two kinds of bytes still count only while their image exists, though a project can add to
neither: those of builds that an earlier release ordered, and an imported machine's copy of its image.
