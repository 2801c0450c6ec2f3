# S671. A restored fleet encrypted under a retired data key

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** security/restored-fleet-encrypts-under-a-retired-key

## How it showed

Secrets that were made after a restore had the data key that a rotation had retired.

## Cause

The key in use was the last of the list, and an import into an empty prefix made the old key the last.

## Fix

`secrets/keys` marks the current key. A host that starts and finds no mark makes a new key.

## Test

`after_any_rotations_exports_and_imports_every_value_opens_and_no_retired_key_is_used`, in `crates/server/host/src/secrets/keyring/tests.rs`, runs 100 seeds of 40 steps on three fleets.

## Cost

A fleet gets one new data key and authority at the upgrade.
