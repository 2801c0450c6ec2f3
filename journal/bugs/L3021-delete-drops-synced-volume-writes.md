# L3021. An unforced delete dropped what the guest had synced to its volume's device

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it shows

A guest copied a filesystem onto `/dev/vdb`, ran `sync`, and was deleted. The volume was as it had been before. A mount with `nobarrier` did the same.

## Cause

A volume commits when its guest sends a flush, and Linux sends none in those cases. A reboot and a restore committed the volume afterwards, and ignored a failure. A delete did not commit it.

## Fix

The last sync ends only once the volume has committed every write that it has taken. Until then the call can be refused as `unsynced`. [The decision](../decisions/ending-a-run.md) has more.

## Test

`a_delete_or_a_flush_is_answered_only_once_the_volume_has_the_writes_that_sent_no_flush` and `a_delete_or_a_flush_is_refused_while_the_volume_cannot_commit`.
