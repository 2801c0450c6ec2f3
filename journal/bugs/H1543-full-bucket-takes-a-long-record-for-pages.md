# H1543. A full `roost bucket` took a long record for pages, so its machine could not be deleted

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** stuck/full-bucket-cannot-delete-the-machine-that-filled-it, with the argument `record`

## How it showed

A sleeping machine had 30 checkpoints, and its host was restarted. Its takeover was refused for as long as the disk was full, and so was its delete.

## Cause

Every object of 4 KiB or more counted as pages, which are refused first. So did a long lease.

## Fix

No size tells a long record from a write of one page. The store now reads an entry's footer, which says whether the record is all of it. Any replacement of up to 16 KiB counts as a renewal.

## Test

`a_full_disk_takes_a_long_record_that_has_no_pages_and_a_long_lease` failed without the fix.

## Cost

`roost bucket` now knows the last eight bytes of the log's format.
