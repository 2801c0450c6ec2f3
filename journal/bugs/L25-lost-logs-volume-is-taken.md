# L25. A call on the volume of a machine whose log was lost took that volume, and hid the loss

**State:** fixed

**Found by:** a tester of the operator's tools, on `6a99c521`.

**Attacked:** by reading

## How it showed

The bucket lost a machine's log, and `roost fsck` said so. A new machine was then given its volume, while the first still ran with it.
From then on `roost fsck` and `roost export` exited with 0, and an old token opened the next machine of that name.

## Cause

A volume's holder with no log was taken for one whose birth was still pending, and a tombstone was put in that birth's place. The
reconciler first looked at whether the birth had landed, but the claim of a volume did not.

## Fix

`abort_birth` itself looks. The call gets 503 `damaged` until the log has been put back, or its intent record deleted.

## Test

`a_birth_whose_log_was_lost_is_not_aborted` failed without the fix.

## Cost

One more read when a volume's holder was never born.
