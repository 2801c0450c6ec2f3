# L3101. A repeated checkpoint, which saves nothing, cost a stopped host its guest

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A checkpoint was repeated with its key while the machine's host was stopped. The machine was taken over and counted as seen, so it stayed on older state.

## Cause

Every checkpoint counted as a command that needs the guest, even one that the record had already.

## Fix

While the owner cannot be asked, a keyed checkpoint is first looked for in the bucket, and answered from there. A taker refuses a repeat with 503 for
as long as the last host may return, in case that host stopped just after it was asked.

## Tests

`a_repeated_checkpoint_is_answered_without_its_stopped_host_which_keeps_its_guest`.

## Cost

A new checkpoint with a key makes one more read of the bucket during a failover.
