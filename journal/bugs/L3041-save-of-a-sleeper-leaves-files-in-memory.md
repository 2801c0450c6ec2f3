# L3041. A save of a sleeper leaves its cached files in its memory

**State:** open

**Found by:** the fix of [L3040](L3040-save-wakes-a-sleeper.md). `a353ee4d` has it too.

Only a guest that runs can sync, and a save [must not wake it](../decisions/ending-a-run.md#options). A fix needs a resume in which only the kernel and init run.

## Known issue

If a job was still writing as its machine fell asleep, its last files may be only in the saved memory. That takes a slow bucket, a job in a cgroup of its own, or an init from before format 7.
A flush, a checkpoint or a fork of that sleeper does not put them on its disks, as `linux-disks` says it does. They are there wherever the memory is resumed,
but a filesystem snapshot lacks them, and so does a fork or a restore that boots. Wake the machine before such a call.
`known_bug_a_flush_or_a_fork_of_a_sleeper_puts_its_cached_files_on_its_volume` shows it.
