# W673. Lost and damaged data keys passed every check

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** wrong/check-passes-a-backup-whose-key-is-damaged

**Reproduction:** wrong/fsck-and-export-pass-lost-data-keys

## How it showed

`fsck`, `export` and `import --check` exited with 0 while the key to a machine's values was damaged or gone.

## Cause

Nothing compared the keys that values name with those that are stored, or a backup's copy with the hash in its name.

## Fix

All three now do. An export reads its copies back, and writes another beside a damaged one. A running host puts back keys that the bucket has lost.

## Test

`a_damaged_or_missing_key_in_a_backup_is_named_and_the_next_export_mends_it` and `an_export_has_a_machine_whose_key_is_lost_and_fails_with_its_name`, in `crates/server/backup/src/tests/losses.rs`.

## Cost

Each host reads `secrets/keys` every 5 minutes.
