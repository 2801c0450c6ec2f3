# W116. A restore missed a reboot that came just before a move, and undid it

**State:** fixed

**Found by:** `a_restore_that_was_overtaken_does_not_follow_its_machine_in_a_move`, when another change shifted its schedule.

## Cause

While a restore's checkpoint is read back, the owner looks every 20 ms whether a later call has begun an epoch. A reboot was answered, and the machine released, between two looks. So the restore followed the machine to its next host.

## Fix

When the machine has gone, the owner also takes the epoch from the row that it published last. That could still be missed if the next owner's row arrived within the same 20 ms.

## Test

The scenario above failed without the fix.
