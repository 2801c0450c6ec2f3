# The caller decides what is hung

## The problem

A reboot, a restore and a delete drop a guest's memory, and with it the files that are only in its cache. So they first have it sync. But they were also the way out for a hung guest, so the host had to
decide when to stop waiting.

[L8](../bugs/L08-saves-lack-files.md) tells how that went. The rule began as "2 s". After a dozen corrections it weighed the rate of writes to each disk, reads of the bucket, the time that the guest had waited
for a core, and attempts that were minutes apart. It took 1,067 lines, which are now 485, and six tests were still expected to fail. In two of them a healthy guest lost files, and in the rest a call was held up.
A host sees the same of a guest that will sync as of one that never will, so no rule can be right.

## The options

| Option | Verdict |
| --- | --- |
| A longer limit, or one more sign of life | Some guest is always slower. Each earlier correction was of this kind. |
| A checkpoint before the act, to go back to | It needs the bucket, which is away in one of the cases. Its memory cannot be resumed once the volume has changed, and a delete has to erase. Not built. |
| A guest with no cache (`-o sync`) | 200 files of 4 kB took 28 s on the volume and 1.7 s on the root disk, where both had taken 0.3 s, on a bucket of 50 ms. It would not cover `mmap`. |
| Refuse, unless the caller says `force` | Chosen. Only the caller knows whether the files are worth waiting for. |

## How it works

The command is begun only after the sync. A caller that stops waiting has therefore had no effect, by the same mark that every other command uses. Before, it was begun first, and a second mechanism undid that.

A forced command has the highest priority, so it cuts short any wait, even that of an unforced one.

E2B's `kill` and a kill at a timeout have no flag, and must end a hung sandbox. They become forced once the guest [has had 60 s](../bugs/L620-kill-drops-a-healthy-guests-files.md) since their first attempt. The host keeps that time, and not the machine's owner, which gives up a damaged
machine after each refusal. To start the minute again whenever a sync ends was considered. A guest could then put its timeout off for ever, with syncs that each just miss their attempt.

A new init also freezes the commands and syncs again, which keeps what they write during the first sync. The freeze is a lease: it ends 2 s after the host's last call. So there is no thaw to be lost, and no
snapshot can keep a guest frozen. Init says that it can freeze in its answer to a plain sync, so nothing new is stored, and an old init is never asked. The plain sync comes first because it covers every
filesystem. The second is of the two disks alone, since a frozen command may serve another.

## What was kept

A call still goes past its deadline while its sync moves data, by one rule of some 40 lines. To refuse at the deadline would have been simpler, but a healthy guest with 150 MiB in its cache would then need
several calls where it had needed one. That rule now decides only when a caller is answered.

A move and an exit still wait while data moves, and not for a fixed 3 s. Memory that is saved unsynced is the only copy of some files, and an upgrade of QEMU can make it useless.

## A fleet of format 5

It has no way to send `force`. The host then sends the plain command, which drops no more than a forced one would. An old owner applies its old rule, and a new one refuses. The refusal says to call the machine's own
host, which needs no message. To send the old `Kill` first was considered, but that would end the guest of a restore which is then refused.

## Wrong guesses

- The first version refused a long call for a caller that had already been told to send it again. The repeat then began a new wait, so a hung guest that kept writing was never refused.
  `a_guest_that_writes_much_and_never_ends_its_sync_is_refused_in_the_end` showed it. The repeat now gets the refusal.

## The cost

A hung guest needs `force`, which breaks a script that rebooted one. So does a damaged machine with a volume, if it was saved unsynced. E2B's `kill` of a hung sandbox with a volume fails for a minute.
