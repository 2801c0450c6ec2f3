# W131. A fork or a restore lost a machine's processes, and did not say so

**State:** fixed

**Found by:** a trial of Roost as a user of E2B would make it, on `90e4309c`.

## How it showed

`roost fork` of a machine with a volume exited with 0, and the fork booted. So did a restore after a write to the volume. The help and the API's reference promised memory.

## Cause

Memory is resumed only with the disks that it was saved with, which is right. But no answer said which had happened.

## Fix

The answers have `memory_kept`, and the command line warns when it is false. It is also false if there was no saved memory, or if no host that could have the machine can resume it.

A repeated fork must get its first answer, though its child may have run or rebooted since. It reads the entry of the child's birth, which is kept anyway. A field in the
receipt would have spared those reads, but would be unknown for every fork that exists.

## Tests

`forks::a_fork_says_whether_it_keeps_its_memory_and_its_repeat_says_the_same` compares the answer with what the child then does, and
`checkpoints::a_restore_leaves_the_volume_alone_and_boots_if_it_has_changed` does so for a restore. The simulator has `a_fork_says_that_it_will_boot_once_no_host_can_resume_its_memory`.

## Cost

A repeated fork reads the bucket once more. In format 5 an owner cannot send the answer for a restore, so other hosts leave it out. E2B's SDKs have no place for the field, so their guide says when a fork boots.
