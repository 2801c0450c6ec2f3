# W1952. A machine that is short of inodes boots the fleet's kernel without its modules

**State:** fixed

**Found by:** a separate test of the kernel that hosts supply. No release had it.

## How it showed

A root disk had 100 free inodes when `base` got another kernel. The next boot used them up and gave up on the modules. The guest then ran the new kernel with its image's modules, and only its console said so.

## Cause

Init counted free blocks alone when it chose between the disk and memory.

## Fix

It also wants an inode for each block of the modules.

## Tests

`a_disk_that_is_short_of_blocks_or_of_inodes_has_no_room`

## Cost

A disk with fewer than about 4,500 free inodes has the modules in memory.
