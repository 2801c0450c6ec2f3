# W1573. The copy of a deleted volume was not billed

**State:** fixed

**Found by:** a separate test of the fix of W1352, which caused it.

**Reproduction:** wrong/copy-of-a-deleted-volume-is-not-billed

## How it showed

A project forked a machine with its volume, and deleted the first volume. Its `stored_bytes` fell from 8.7 MB to 12 kB, though the copy kept the data.

## Cause

A copy reads packs that stay in its source's log, and a log that ended with a tombstone counted for nothing.

## Fix

What is left of a deleted volume counts while a copy has a pin on it.

## Test

`a_deleted_volume_counts_for_as_long_as_a_copy_keeps_its_data`

## Cost

A reading of usage lists the pins of each deleted volume that still has packs.
