# H1780. A machine whose reboot a full bucket refuses cannot be deleted

**State:** fixed

**Found by:** fixing [H1544](H1544-delete-waits-behind-a-refused-flush.md), of which it is the rest.

## Cause

A reboot commits the root disk, and the machine's actor does not read its mailbox until that has landed. So the delete never reaches the log writer, which could overtake the commit.
By reading, the same holds for the recovery of a guest that has crashed, and for a move.

## Fix

A delete preempts a move whose upload is slow. While the commit of a reboot, a restore or a recovery is slow, the actor looks for a delete, and carries that out in its place.
The call that it overtakes gets 502. A delete that names an epoch still waits, and so does an unforced one of a machine with a volume, since the saved memory may owe a sync.

## Test

`a_machine_whose_reboot_recovery_or_move_a_full_store_refuses_can_be_deleted`. Its first case was the test that was expected to fail.
