# W805. What a step wrote to a cache mount stayed in the image

**State:** fixed

**Found by:** a separate test of stated limits.

**Reproduction:** wrong/cache-mount-stays-in-the-image

## How it showed

A login that a step left in its cache was in every machine, and tidying the cache removed the image's own files.

## Cause

The mount was parsed and ignored.

## Fix

A directory [is mounted there](../decisions/image-builds.md#cache-mounts), with the id, the owner, the mode and the access that were asked for. `from` and unknown options are refused.

## Test

`steps_get_their_arguments_and_caches_and_the_image_keeps_only_what_it_should`.

## Cost

A build with a cache has one more hidden step. Cached steps hold the cache's files. A file that a step itself removed from a cache stayed in the disk's free blocks, until S1550.
