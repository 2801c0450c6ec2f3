# L45. A checkpoint or a fork kept a root disk's earlier writes waiting behind its memory

**State:** partly fixed

**Found by:** a tester of the core, on `f9b1cd6e`.

## How it showed

The bucket carried 4 MiB/s. A probe with 320 MiB of new memory wrote one page to its root disk, and was checkpointed or forked. It stopped
answering after 55 s, and a power cut after 65 s lost the page.

## Cause

A capture is one entry, and no flush can overtake it. [L26](L26-busy-volumes-starve-flushes.md) put the root disk ahead of the memory only for a sleep,
and only on a link that was known to be full.

## Fix

The root disk now goes first for a checkpoint, a fork and a client's flush too, if a write to it would otherwise be 40 s old before the host's waiting commits have landed.
Nothing is known of a link that has not been full in the last minute. There it goes first for a capture of 64 MiB or more, unless that would void saved memory.

## Tests

`nor_does_it_wait_for_the_memory_of_any_other_save_though_the_link_was_idle` failed without the fix. The tester's script now holds for a checkpoint and for a fork.

## Cost

Such a save costs one write more on a narrow link, and a crash between its two entries boots the machine with its newest disk. So does a large save
on an idle link, if the machine has no saved memory.

## Writes that are made during the upload

A write that was made while a checkpoint or a fork was being uploaded still waited for all of it. A later disk cannot be committed before a capture, whose
entry would then take the disk back.

So the capture is now kept small (`crates/core/node/src/machine/owner/narrow_link.rs`). If the link would take over 30 s for the guest's whole memory, its changes are
first staged while it runs, in steps of what the link carries in 10 s. The root disk is flushed before a step if a write is 30 s old, or if that voids no saved memory. On a link that has been idle,
a guest that has changed over 64 MiB has that much staged, and more only if this shows the link to be narrow. Staging stops once it has uploaded each page twice on average, since the guest is then outrunning the link.

`nor_does_a_write_that_is_made_while_a_checkpoint_or_a_fork_is_uploaded` failed without this. The script that showed it, with 200 MiB on 2 MiB/s, now holds.

These are forks of a probe with 160 MiB of new memory, one run each:

| Link | Every 2 s the guest | Before | After |
| --- | --- | --- | --- |
| 2 MiB/s | writes a page of its root disk | 86 s, and two writes got 502 | 87 s, and none did |
| 4 MiB/s | rewrites all 160 MiB | 42 s | 82 s |

Such a checkpoint or fork is of the moment at which its staging ends, and the machine's other commands and its timeout wait until then. A flush between two steps voids the memory that was
saved before, so a crash then boots the machine. On any link, a guest of over 64 MiB is searched for changed pages once more, before it is paused. On a wide link, a checkpoint or a fork
of over 64 MiB of changes costs one entry more.

## The first fix voided saved memory too soon

**Found by:** a tester of this fix.

A Linux guest changed 70 MiB on a link of 5 MiB/s, and was checkpointed, forked or flushed. After a power cut 8 s into that call it booted, in 4 of 4 runs, though a flush had saved its memory under
30 s before. The disk went ahead of any capture that needed over 10 s of the link, and of every step of staging, whatever the age of its writes. The rules above now ask that age.
The fix also measured an idle link with samples, which [L26](L26-busy-volumes-starve-flushes.md) has since removed.

`a_young_write_waits_for_a_checkpoint_and_voids_no_saved_memory` failed without this, and `but_it_goes_ahead_of_a_save_that_would_take_it_past_its_minute` tests the other side.
The tester's script now resumes the machine for all three calls, and the first script still holds. The price is that on an idle link a machine with saved memory is protected less, as the list below says.

## What is left

A write still waits for all of a capture that was not staged. If that takes a minute, the machine stops answering in time, but a crash loses the write. That can be:

- a sleep from which the machine has been woken, as `testing/blackbox/known-bugs/L45-write-waits-behind-a-long-sleep.py` shows;
- a checkpoint or a fork of a guest that changes its memory faster than the link carries it;
- a flush of a Linux guest, which has up to 256 MiB;
- on a link that has been idle, the first 64 MiB of a checkpoint or a fork, or all of a sleep. If the machine has saved memory, earlier writes wait for these too.

Staging has not been tried for sleeps. It would keep idle guests running while the link is full, and bypass the deferral of their uploads. Nor have the two complete fixes been tried:
a capture that is committed without becoming the machine's saved state, or making every write wait for the upload.

## Staging got a sandbox destroyed

**Found by:** a tester of this fix.

Staging keeps a machine's other commands out. On a narrow link a call to put a timeout off got 503 during a snapshot, and the sandbox was then killed, in 4 runs of 4. A machine
whose timeout would delete it is now not staged, so its writes wait behind a checkpoint or a fork as before. Only the tester's script shows that, and no test in the project does.

Other machines' calls, even a wake or a list of checkpoints, still get 503 while they are staged. In an outage that error wrongly says that the host has no memory.
