# L45. A checkpoint or a fork kept a root disk's earlier writes waiting behind its memory

**State:** fixed

**Found by:** a tester of the core, on `f9b1cd6e`.

**Attacked:** yes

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

## Staging got a sandbox destroyed

**Found by:** a tester of this fix.

Staging keeps a machine's other commands out. On a narrow link a call to put a timeout off got 503 during a snapshot, and the sandbox was then killed, in 4 runs of 4. A machine
whose timeout would delete it is now not staged, so its writes wait behind a checkpoint or a fork as before.
`a_timeout_that_kills_can_be_removed_while_a_large_checkpoint_waits_for_the_bucket` failed without that rule. Since [L50](L50-move-keeps-a-new-timeout-out.md) a new timeout
is taken during staging too, so the test also demands that nothing is staged.

Other machines' calls, even a wake or a list of checkpoints, still get 503 while they are staged. In an outage the error of the save itself wrongly said that the host had no memory.
It now says that the bucket has not taken the memory: `a_checkpoint_whose_staging_meets_an_outage_blames_the_bucket` failed without that.

## A write waited behind a long sleep

A probe with 200 MiB of new memory was suspended on a link of 2 MiB/s. A write of one page woke it during the upload, and a power cut 62 s later lost the page.

The flush of that write would have voided the sleep's memory as soon as that had landed. So a sleep of 8 MiB or more now gives way to it
(`crates/core/node/src/machine/log_writer/give_way.rs`). Once a write is 40 s old, on a link that is full or has lately been, the upload is given up, its packs are deleted, and the later disk is committed.
That leaves the saved state that the sleep and the flush would have left together, so the suspend is then answered with success. No request waits for this, and an entry that has been sent is never given up.

If the later disk turns out to be the same as the sleep's, the memory is not void, and its upload begins again. So it does if the late write is one that the sleep itself holds, once that has been flushed.
The memory that a void sleep leaves is staged in steps of the usual size, or the next write would wait for all of it.

`a_long_sleep_gives_way_to_a_write_that_has_woken_its_machine` and `and_to_an_earlier_write_once_the_link_has_turned_out_narrow` failed without the fix, and the script that showed the bug now holds.
These ran once each on real processes. The probe had 130 MiB of new memory on 2 MiB/s, which takes some 69 s to upload.

| Case | Outcome |
| --- | --- |
| The probe is woken and writes every 2 s, and is then checkpointed. | The suspend took 41 s and the checkpoint 70 s. Each of 60 writes was answered within 2 s. |
| It sleeps for idleness three times, and writes in its last run. | The write was flushed in time. The last sleep was resumed after a power cut. |
| It writes what its disk already had. | The suspend took 118 s. The memory was resumed, and `fsck` found no garbage. |
| It has saved memory, and writes just before the suspend. | The suspend took 113 s, with the same result. |
| The bucket is frozen for 12 s when the write is 33 s old. | The suspend got 502. The disk was flushed afterwards, and a second suspend was resumed. |
| A Linux guest with 200 MiB on 3 MiB/s is woken, and syncs a file every 3 s. | The suspend took 41 s. Every command was answered, one of them after 6 s. The memory was saved again 2 minutes after the wake. |

The cost is up to 40 s of upload that is thrown away, even if the sleep had nearly landed. The pages of a void sleep stay in the host's memory until the machine is next captured, and `roost_unsaved_bytes` does not count them.

Holding such a write back until the sleep had landed was considered and not built. A link is known to be full only 3 s into an upload, so a write that came sooner would still be answered, and lost.

## Sleeps gave way for ever

**Found by:** a tester of the core, and a tester of this fix.

A probe with 130 MiB of new memory on 2 MiB/s had an idle timeout of 2 s, and a page of its root disk was written every 10 s. Each sleep gave way and the next began from nothing.
So it was never asleep, the link stayed full, and a power cut lost its memory. Before the fix above it had slept after 74 s.

Once a sleep has given way, the machine's sleeps now stage their memory in steps until one lands. The steps of a host's sleeps together take the link about 5 s. A sleep gives way between steps and
during one, and keeps those that have landed. Steps have the priority of flushes, since their entries cannot give way.

`a_machine_whose_sleeps_keep_giving_way_falls_asleep_in_the_end` failed without this. `a_moment_that_is_staged_in_steps_is_committed_without_any_later_write` tests the steps.

| Probes on 2 MiB/s, with writes every 10 to 15 s | All had slept after | Sent to the bucket |
| --- | --- | --- |
| One of 100 MiB | 112 s | 213 MiB |
| One of 130 MiB | 130 s | 244 MiB |
| Eight of 24 MiB, in two runs | 135 to 137 s | 264 to 268 MiB |
| Six of 40 MiB, in four runs | 161 to 210 s | 328 to 412 MiB |

The first upload is still thrown away, so such a machine sleeps about a minute later than it did before sleeps gave way. One tester's script allows 105 s for the first row and the other's 110 s for the second,
and both pass only if they wait longer. Each step costs one entry.

## Three more sleeps that did not give way

**Found by:** a tester of this fix, who found the first two, and a tester of the core.

In each case a power cut lost a write to the root disk that was 62 s old. The three scripts now hold.

- **A client's flush was waiting behind the sleep.** It had the sleep's own disk, and no other flush is queued while one waits, so the sleep had nothing to give way to. One more is now queued if the disk has been
  written since the sleep and no waiting commit has that write. `a_long_sleep_gives_way_though_a_flush_was_waiting_for_it_before_the_write` failed without this.
- **Eight sleeps of 24 MiB shared 2 MiB/s.** An entry cannot give way, and each queued behind the packs of all the other sleeps. On a full link, an entry whose other packs or steps have landed now has the priority of a flush.
  `the_entry_of_a_sleep_does_not_wait_for_the_packs_of_other_sleeps` failed without this. The next section limits this.
- **A sleep of 5,200 MiB had a link of 75 MiB/s.** One commit cannot fill so wide a link, and a sleep gave way only on a full one. It now also does once its packs have been landing for 3 s, and the next sleep has steps of 64 MiB.
  The script needs 11 GiB of memory and ran once. CI tests only the rule, in `an_upload_that_keeps_moving_may_give_way_but_not_in_an_outage_or_just_after`.

## The entries of sleeps starved a neighbour's flush

**Found by:** a developer, while measuring the attempt in the next section.

A probe wrote 8 or 24 MiB to its root disk on an idle link of 2 MiB/s. Forty others with 6 MiB of new memory each then fell asleep, and a power cut 62 s after the write lost it. The flush of 24 MiB landed
only after 88 s. A build from before the second fix of the last section kept the write.

That fix was the cause. Each sleep tested the link with a pack of 1 MiB, and its entry of 5 MiB then had the priority of a flush. So the real flush queued behind all those entries.

An entry of over 512 KiB now needs a turn to have that priority. A host gives one turn at a time, and none while 8 MiB is waiting in its commits other than sleeps. An entry that gets no turn has the priority of a sleep.
It waits for a turn only while the link has a queue, and for 40 s at most.

Writes of 6, 8, 24 and 40 MiB were then kept, in five runs in all. The eight sleeps of the last section lost no write in three runs. `one_entry_of_a_sleep_is_urgent_at_a_time_and_none_beside_a_large_flush` tests
the turns in virtual time. No test in CI has the whole case.

The cost is that a sleep's entry can again wait behind the packs of other sleeps, while a large flush or checkpoint is waiting or once it has waited 40 s for its turn.

## Steps starved small sleeps

**Found by:** a tester of the steps, on `ead9dcb8`.

Two probes with 100 MiB staged their sleeps on 2 MiB/s. Three others fell asleep with 1 MiB each and were written, and a power cut 62 s later lost all three writes. A build from before the steps lost none.

Steps have the priority of flushes, which leaves a fifth of the link to sleeps. A small sleep cannot give way, and it queued in that fifth behind the packs of the large ones.

A sleep of under 8 MiB now has the priority of a flush, if the link would take over 40 s for the host's waiting commits when its upload begins. Such sleeps and the host's commits other than sleeps must
come to under 8 MiB together, so that they starve no flush. A sleep that does not fit goes as before, and does not wait for room.

| Sleeps on 2 MiB/s | Writes lost before, of 3 | After |
| --- | --- | --- |
| Three of 1 MiB, behind two large ones | 3 | none in four runs |
| The same, begun before the large ones give way | not run | none in one run |
| Three of 2 MiB, behind three large ones | not run | none in one run |
| Three of 4 MiB, behind two large ones | 3 | 2, in both of two runs |

The scripts of the eight sleeps and of the starved flush still hold. `only_a_few_small_sleeps_are_promoted_and_none_beside_a_large_flush` tests the limit. No test in CI has the whole case.
The cost is that a flush can queue behind up to 8 MiB more.

## Steps stayed small after the link had recovered

**Found by:** the same tester.

A sleep gave way on 2 MiB/s, and its machine stayed awake. The link became wide, and 65 s later a suspend with 300 MiB took 18 s and 99 steps, where another machine's took under 4 s.
The last known size of a step was kept until a sleep landed, however old it was.

While nothing is known of the link, that size now doubles after each step that lands within 2.5 s, up to 64 MiB. The suspend then took 7 steps and 4.2 to 4.4 s in three runs, against 3.3 to 3.4 s for the other machine.
So that one sleep is still more than one write. `steps_grow_once_the_link_has_recovered_but_not_while_it_is_narrow` tests the rule.

## An attempt for many small sleeps

This was tried for `L45-write-waits-behind-many-small-sleeps.py`, and was not kept. Sleeps could give way from 1 MiB up. The entries of those with no other pack could have 16 MiB in the link's queue together, and the rest waited outside it,
where they could still give way. These runs were made before the turns for entries, except for the last.

| Build | Writes lost, of 40 |
| --- | --- |
| Without the attempt | 18 |
| With it | 4 and 4 |
| With it, and the priority of a flush for those entries | 4, 5 and 5 |
| Without it, and with the turns | 20 |

With one write to each probe, all had slept by 134 s with or without it. The likely reason for the remaining losses is that a sleep which has tested the link has another pack, so its entry was not held back. That was not confirmed.
Holding those back too, and deleting their packs when they give way, is the next thing to try.

It was dropped because it still lost writes, and it changed the path of every sleep of over 1 MiB. A test in virtual time was begun and did not pass: 6 of its 60 writes failed, for a reason that was not found.

## The cause was removed

Six ways were left for a write to wait behind memory, such as a checkpoint of a long sleep, or forty small sleeps. All came from a capture that took its position in the log before it had
the link. Every save now goes in steps, and a disk goes between them ([the decision](../decisions/uploads.md)). The mechanisms above were deleted.

`a_write_is_flushed_in_a_minute_during_a_checkpoint_of_a_long_sleep` and `writes_are_flushed_in_a_minute_during_many_small_sleeps` failed before. The first needs format 6.
