# W1630. A deleted volume can stay in a host's list after many faults

**State:** fixed

**Found by:** a fresh seed, on `bd7104ed`. It has been seen only in the simulator.

**Attacked:** yes

Its test fails without either half of the fix.

## Cause

A volume was made and deleted twice while the bucket was failing. A host that had been paused then published a dead host's row of the second life, which had been collected.
An empty intent record of the first life was still in the index, and a scan takes the last record before a row's stamp for that row's birth. So the row passed for right, and the record for its own.
Every scan read the log, to write the missing note of birth, and ignored the tombstone that it found.

## Fix

If that read finds the life over, the record is queued for a lookup, which corrects the row and collects the record.

A record that forks keep in the index could hide a stale row in the same way. Collection now [marks it](../decisions/marked-intent-records.md) `deleted`, and a marked record explains no row of a volume or an image.

## Tests

`a_record_that_is_left_of_an_earlier_life_keeps_no_deleted_volume_in_the_lists` takes the place of the seed, whose schedule changes with the code.
`deleted_images_keep_just_the_packs_that_their_descendants_read` covers the mark.

## Cost

Each collection of a life that forks pin takes one more read. A scan spends at most 4 s on missing notes, where it spent 5.
