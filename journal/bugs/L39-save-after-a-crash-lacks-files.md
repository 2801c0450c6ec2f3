# L39. A save of a Linux machine that had not been woken since a crash lacked files that the machine had

**State:** fixed

**Found by:** a tester of the core, on `821b80c3`.

**Attacked:** yes

## How it showed

A Linux machine wrote small files, and its host was killed after a periodic flush. A checkpoint got 201 before anything had woken the machine.
The next request found 53 files. After a write to the volume, a restore of that checkpoint had 33. That broke `linux-disks` and `restore`.

## Cause

A periodic flush and a save for a lease at risk make no sync, so some files are in their memory alone. [L8](L08-saves-lack-files.md)'s fix gave the
record a mark for such memory, but set it only for a hung guest. The next owner therefore took the sleeping machine's disks for whole.

## Fix

Those captures are now marked too, if the guest has a cache. So is the capture for a checkpoint, a fork or a flush if a request was in the guest
during or after its sync, since a crash or a restore could leave the machine asleep with that request's files in its memory alone.
A marked machine is resumed before a save or a reboot, and before a restore or a delete if it has a volume. A probe is never marked.

The volume is claimed first. If it has changed since the capture, the memory is void and no guest is started. An import into a fleet of an older
format now takes the mark off checkpoints too.

## Tests

In the simulator, `memory_that_a_crash_has_left_is_resumed_to_sync_before_any_save_or_its_end` and
`a_sleeper_runs_on_after_a_save_only_if_a_request_came_during_the_sync_of_its_last` failed without the fix.
`no_guest_is_started_to_sync_memory_that_its_volume_has_left_behind` and
`memory_that_a_crash_has_left_and_that_never_comes_back_holds_up_no_way_out` guard against faults that the fix could bring.

The script that showed the bug held in 9 runs of 11 on a busy computer. In the other two one file was missing. In the run that recorded times, a command that was
in the flushed memory had written that file 2 s after the checkpoint was asked for. With no command under way at the flush, the old build lost 5 files of 35, and the new one none.

## Cost

The first save or reboot of such a machine wakes it, and gets 503 if its host has no room for the guest. A checkpoint, a fork or a flush leaves it awake until
it is idle. A restore, a delete or a kill at a timeout wakes one that has a volume. A failover alone still reads no page.

A fleet has no mark until its format is 3. A write that a background process makes during a sync is not noticed, as before.
