# L38. `roost fsck` advised restoring a damaged checkpoint, and that restore destroyed a healthy machine

**State:** fixed

**Found by:** a tester of the operator's tools, on `821b80c3`.

## How it showed

The bucket lost a pack that only a machine's last checkpoint needed. `roost fsck` named that very checkpoint as one with no problem. Its restore got 200 and
dropped the machine's whole state, and every read of the disk then failed.

## Cause

`roost fsck` always named the last checkpoint, and a restore checked none of a checkpoint's packs.

## Fix

`roost fsck` names the last checkpoint that it found whole. For a damaged one it advises deleting that checkpoint, and no restore. A restore first lists the
machine's log, and gets 503 `damaged`, with no effect, if the checkpoint has lost a pack of that log.

## Tests

`a_checkpoint_that_has_lost_a_pack_is_neither_advised_nor_restored` failed without the fix.

## Cost

A restore takes one more listing. It does not read the packs, so only `roost fsck` finds a flipped bit, or the loss of an ancestor's pack. Nor is the listing made
by a restore that cuts other work short, such as the wake of a hung guest.
