# S1613. An image keeps a removed file's data in blocks that `fallocate` has reserved

**State:** open

**Found by:** a separate test of the fix for S1550, of which this is the rest.

## How it showed

One step wrote a key and removed it. A later one made a swap file with `fallocate`. A project made a machine of the operator's image, and read the key from `/dev/vda`.

## Cause

`free_pages` in `crates/vm/image/src/free_blocks.rs` goes by the bitmaps alone. A block that is reserved and unwritten is in use there, so it is not wiped.

It is no regression: before the fix for S1550, no free block was wiped either.

## What was tried

No fix was tried: it was found too late to test one. The wipe would have to find each file's unwritten extents.

## Known issue

If a build's step removes a file, and `fallocate` then reserves its blocks, as for a swap file, its data stays in the image. Root in any machine of that image can read it from `/dev/vda`.
Make such a file with `dd if=/dev/zero`, or use the secret only in a stage that the image is not built on. `testing/blackbox/known-bugs/run S1613` shows it.
