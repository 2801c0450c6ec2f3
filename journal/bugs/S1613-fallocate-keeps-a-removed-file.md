# S1613. An image keeps a removed file's data in blocks that `fallocate` has reserved

**State:** fixed

**Found by:** a separate test of the fix for S1550, of which this is the rest.

**Attacked:** yes

A file that a loop device held was still found (S1951).

## How it showed

One step wrote a key and removed it. A later one made a swap file with `fallocate`. A project made a machine of the operator's image, and read the key from `/dev/vda`.

## Cause

`free_pages` in `crates/vm/image/src/free_blocks.rs` goes by the bitmaps alone. A block that is reserved and unwritten is in use there, so it is not wiped.

It is no regression: before the fix for S1550, no free block was wiped either.

## Fix

The wipe also walks the extent tree of every inode that is in use, and zeroes each extent that is reserved and unwritten. A file reads as zeros there in any case.
Wiping after each step would have missed a removal and a `fallocate` in one step.

## Test

`a_removed_files_blocks_are_found_though_fallocate_has_reserved_them`, on a filesystem of 32 MiB.

## Cost

The wipe reads the tables of inodes, a page for every 16 files. Images that were made earlier keep such data.
