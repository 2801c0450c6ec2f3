# W677. A failed export was restored as if it were whole

**State:** fixed

**Found by:** a separate test of backups.

**Reproduction:** wrong/import-of-a-failed-export-says-nothing

## How it showed

A backup's disk filled. The export failed, but added a catalog of one machine in six, which the next import restored with no word of the rest.

## Cause

A failure of the backup counted as one item's, and nothing recorded what an export had left out.

## Fix

If the backup takes no write, no catalog is added. Otherwise the export's notes list what it lacks, and `import` prints that.

## Test

`an_export_that_the_backup_has_no_room_for_adds_no_catalog`, an end-to-end test, and `a_backup_records_what_an_export_has_left_out`, in `crates/server/backup/src/tests/losses.rs`.

## Cost

None.
