# S1550. An image kept the data of a file that its step had removed

**State:** fixed

**Found by:** a separate test of image builds.

**Reproduction:** security/image-keeps-a-file-that-its-step-removed

## How it showed

One `RUN` wrote a key, used it and removed it. A project made a machine of the operator's image, and read the key from `/dev/vda`.

## Cause

A step's result is its whole disk, which has no discard. W805 wiped only the files that were left in cache mounts.

## Fix

After the last step the guest freezes its root filesystem and is ended. The host reads the bitmaps, and [turns every free block that is stored into zeros](../decisions/image-builds.md#removed-files).
That replaces the wiping of caches, and works on an image that an earlier Roost made. The saved memory is that of a later boot, in which no step has run.

## Test

`an_image_has_no_data_of_the_files_that_its_steps_removed`

## Cost

Every build whose steps change files has one more hidden step, with up to two commits. A filesystem whose counts disagree with its bitmaps fails the build.

## What it does not touch

- Cached steps keep what their disks had, in the bucket. No machine can start from one, and every image that is built on one is wiped.
- A commit has whatever is in its machine's memory and on its root disk, as the guide says. So has the guest that a template's start command runs in.
- Images that were built before keep their free blocks. An image that steps build on one does not.
- Only free blocks are wiped. A removed file's name may stay in its directory and in the journal. Its data may stay in a block that a later `fallocate` has reserved and nothing has written. That was not tried.
