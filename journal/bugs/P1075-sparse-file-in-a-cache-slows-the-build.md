# P1075. A sparse file in a cache mount held up the build

**State:** fixed

**Found by:** a separate test of the fixes of recipes.

## How it showed

A file of 12 GiB with no data took a build from 13 s to 163 s.

## Cause

The fix of W805 overwrote a cache's files with `shred`, which fills their holes.

## Fix

`archive wipe` overwrites only their data.

## Test

`steps_get_their_arguments_and_caches_and_the_image_keeps_only_what_it_should` has a secret after a hole that is larger than the disk.

## Cost

An image of the fleet's that an earlier release made has only `shred`, until it is made again.
