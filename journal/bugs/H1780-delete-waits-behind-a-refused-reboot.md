# H1780. A machine whose reboot a full bucket refuses cannot be deleted

**State:** open

**Found by:** fixing [H1544](H1544-delete-waits-behind-a-refused-flush.md), of which it is the rest.

## Cause

A reboot commits the root disk, and the machine's actor does not read its mailbox until that has landed. So the delete never reaches the log writer, which could overtake the commit.
By reading, the same holds for the recovery of a guest that has crashed, and for a move.

## Why it stays

No fix was built. The actor would have to take a delete while it waits for those commits.

## Known issue

While the bucket is full, a machine that is being rebooted, recovered or moved with unsaved pages cannot be deleted. Delete other machines, or make room on the disk.
`known_bug_a_machine_whose_reboot_a_full_store_refuses_can_be_deleted` shows it.
