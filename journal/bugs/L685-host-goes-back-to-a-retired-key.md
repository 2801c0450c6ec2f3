# L685. A host went back to a retired data key

**State:** fixed

**Found by:** a separate test of the fixes to data keys and backups.

**Reproduction:** lost/host-goes-back-to-a-retired-key

## How it showed

A copy of `secrets/keys` from before a rotation was put back. New values then had the retired key, and were lost at a restart.

## Cause

Since the fix of S671, a host followed the mark of the current key to any key in its memory.

## Fix

A key is marked only when it is made. So a host that finds the mark on a key which it has already left removes the mark, stays with its own key, and wraps its keys again. The next host to start makes a new key.

## Test

`a_copy_from_before_a_rotation_takes_no_host_back_to_the_retired_key`, in `crates/server/host/src/secrets/keyring/tests.rs`.

## Cost

None.
