# L670. An import lost encrypted values, though the cluster key was right

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** lost/import-mixes-up-the-salts-of-a-key

**Reproduction:** lost/import-keeps-a-key-that-nothing-opens

## How it showed

After a rotation, a restored machine's headers were `(lost)`. The import had exited with 0.

## Cause

Keys were merged in three ways. The backup's reader put the wraps of several salts under one, and the import skipped any key whose id the fleet had.

## Fix

`WrappedKeys::merge` is the one merge, a union by id and salt. Hosts try every salt on every wrap, and a rerun of an import adds keys too, so a fleet that was restored wrongly can be mended. See [the decision](../decisions/keys-and-checksums.md).

## Test

`after_any_rotations_exports_and_imports_every_value_opens_and_no_retired_key_is_used`, in `crates/server/host/src/secrets/keyring/tests.rs`, runs 100 seeds of 40 steps on three fleets. `an_import_adds_every_wrap_of_a_key_under_its_own_salt_though_the_fleet_has_the_key` is in `crates/server/backup/src/tests/losses.rs`.

## Cost

A host that starts reads `fleet.json` once more.
