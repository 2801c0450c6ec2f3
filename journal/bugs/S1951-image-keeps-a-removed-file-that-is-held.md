# S1951. An image keeps a removed file that a loop device still holds

**State:** fixed

**Found by:** a separate test of the fix for S1613.

## How it showed

A step wrote a key to a file, ran `losetup -f` on it and removed it. Root in a machine of the image found the key on `/dev/vda`.

## Cause

A step's processes are ended, but the kernel can hold a file open too. Its blocks were then still in use at the wipe. The next boot freed them, with their data.

## Fix

The wipe also zeroes the extents of each inode that is in use and has no name.

## Tests

`a_removed_files_blocks_are_found_though_fallocate_has_reserved_them` has such an inode.

## Cost

None. Images that were made earlier keep such data.
