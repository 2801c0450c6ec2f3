# P1555. A pull missed the image in an index that names no platforms

**State:** fixed

**Found by:** a separate test of pulls.

**Reproduction:** promised/pull-misses-the-image-in-an-index

## How it showed

The pull failed with "it is for linux/arm64", though a later entry led to an image for linux/amd64.

## Cause

Only the best entry of each index was followed.

## Fix

The entries are tried in turn, from the best. Where one names no platform, the image's configuration decides.

## Test

`a_pull_looks_at_every_entry_of_an_index_that_names_no_platforms`

## Cost

One more call for each image whose entry names no platform.
