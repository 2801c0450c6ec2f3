# L686. A stale wrap kept a lost data key from being put back

**State:** fixed

**Found by:** a separate test of the fixes to data keys and backups.

**Reproduction:** lost/stale-wrap-keeps-a-key-from-being-put-back

## How it showed

After the loss of `secrets/keys`, a backup from before a rotation was imported. The running host never put its key back, and headers were lost at its restart.

## Cause

The fix of W673 counted a key as stored if its id was there, though only a retired cluster key opened it.

## Fix

A host puts back every key that it cannot open from the bucket. A host that is behind in a rotation does not, since it would bring back a retired cluster key's wrap.

## Test

`a_lost_key_is_put_back_though_an_import_has_brought_its_retired_wrap`, in `crates/server/host/src/secrets/keyring/tests.rs`.

## Cost

None.
