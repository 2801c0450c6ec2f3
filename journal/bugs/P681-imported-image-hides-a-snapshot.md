# P681. An imported image hid a snapshot of its name

**State:** fixed

**Found by:** a separate test of backups.

**Reproduction:** promised/imported-image-hides-a-snapshot

## How it showed

After the import, a sandbox could not be made from the snapshot.

## Cause

The import looked only for a namesake of the same kind.

## Fix

It refuses an image that has a snapshot's name in its project, and the reverse.

## Test

`no_import_gives_an_image_and_a_snapshot_one_name`, in `crates/server/backup/src/tests/losses.rs`.

## Cost

None.
