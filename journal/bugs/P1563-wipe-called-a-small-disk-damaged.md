# P1563. A build's wipe called a small, sound disk damaged

**State:** fixed

**Found by:** a separate test of the fix of S1550, which caused it.

**Reproduction:** promised/wipe-calls-a-small-sound-disk-damaged

## How it showed

No step could be built on an image that was imported with `--disk-mib 420`, or with a few other small sizes.

## Cause

For those sizes mke2fs makes groups of under 32,768 blocks, and the wipe took no other number.

## Fix

It reads the size of a group from the superblock.

## Test

`steps_can_be_built_on_a_filesystem_whose_groups_are_small`

## Cost

None.
