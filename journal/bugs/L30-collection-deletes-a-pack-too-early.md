# L30. A deleted machine's collection deleted a pack before its volume's next writer had let go of it

**State:** fixed

**Found by:** a tester who followed up what earlier testers had suspected, on `dec3641f`.

**Attacked:** by reading

## How it showed

A machine was deleted, and its volume went to another. A proxy delayed the first one's collection, and the answer to the
second one's commit. The pack that this commit dropped was deleted while its writer still used the record before. No
guest was seen to miss a page: the probe reads nothing while its write waits, and this commit had overwritten the whole
pack. A commit that moves live pages would leave them unreadable until its answer came.

## Cause

`detach_volume` collected up to the volume's last entry, whoever had written that. A sweep first checks that the writer
knows of its commit.

## Fix

It collects only if the last entry is a fence entry. The next holder collects for itself, from its claim on. The model
still sweeps in both cases.

## Test

`a_deleted_machines_collection_spares_what_its_volumes_next_holder_may_still_read`

## Cost

If the next holder's host drops its queue of deletes, that garbage stays until the volume is next claimed or swept.
