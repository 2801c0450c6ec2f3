# L26. While volume writes filled the link to the bucket, no periodic flush and no suspend landed

**State:** partly fixed

**Found by:** a tester of the core, on `6a99c521`.

## How it showed

The bucket carried 8 MiB/s, and 24 machines on one host kept writing 1 MiB at a time to their volumes. A quiet machine's
suspend got 502 and was never saved. Another, left to its periodic flush, had stopped answering after 61 s. After a power
cut at 70 s both had lost a write that was answered 70 s before.

## Cause

The limits on transfers admitted strictly by class, so `Suspend` got nothing while a volume write was queued. The limit on
calls gave `Suspend` a share, but `Background` none: see [L27](L27-fork-cleanup-blocks-saves.md) and
[H15](H15-background-takeover-blocks-requests.md).

## Fix

Every limit now shares its turns by one rule, in `crates/core/store/src/limiter/shares.rs`. While all three classes queue,
`Waiting` gets 32 parts, `Suspend` 8 and `Background` 1. A part is counted in calls under the rate limit, and in bytes under
a limit on transfers. Leases pass the limiter by, as before.

A background transfer also kept its room on the link while it queued behind every other background call. It now queues for
the rate limit as `Suspend`.

The pages of a client's suspend stay in `Suspend`, though the client waits. As `Waiting`, many suspends at once would put
all their packs ahead of the volume writes of running guests. A save is given time for as long as its data moves.

## Tests

These failed without the fix:

- `every_class_keeps_a_share_of_a_full_link_whatever_the_size_of_its_writes`
- `an_upload_does_not_keep_its_room_on_the_link_behind_a_queue_of_background_calls`
- `under_a_limit_waiting_calls_go_first_and_the_other_classes_keep_a_share`, which replaces a test that demanded that
  background work get no call at all. Its other bounds are the same.

## Cost

On a full link, volume writes and other saves that a client waits for give up to 22% of the bytes to the lower classes,
where they gave none. On a throttling bucket, requests get 78% of the calls at worst, where they got 80%.

## A fifth of the link was not enough

Beside the load above, four machines wrote 32 MiB each to their root disks, and all lost that to a power cut 62 s later.
They had stopped answering, so `disk-minute` held, but the brief's flush in every 60 s did not. There were three causes.

- **Flushes shared a fifth of the link with sleeps.** They now have a class of their own, `Flush`, which gets as many bytes as
  `Waiting`. Under the limit on calls they still queue as `Suspend`.
- **No share keeps up with guests that write faster than it.** So a link on which uploads have queued for 3 s counts as full. While
  it is, a host's root disks may together hold what it carries in 10 s (`crates/core/node/src/admission/flush_budget.rs`). Beyond
  that, a disk that holds 256 KiB is flushed at once, and its guest's writes wait. Periodic flushes leave memory out while more
  than that is queued. A guest that is resuming is exempt, since a flush would void its memory.
- **The root disk of a machine that went to sleep waited for its memory,** in the class `Suspend`. If more is queued than a full link
  carries in 2 s, the disk now goes first, in an entry of its own.

The four machines now keep their writes. These tests failed without the fix:

- `a_write_to_a_root_disk_is_answered_only_if_it_can_be_flushed_within_a_minute`
- `the_root_disk_of_a_machine_that_goes_to_sleep_does_not_wait_for_its_memory`
- `flushes_get_half_of_a_link_that_volume_writes_fill`

On a full link, volume writes now give up to 56% of the bytes to the other classes, and sleeps keep 11% where they kept 20%.
A guest that writes much to its root disk waits for the link. A sleep can cost one write more, and a crash between the two boots the
machine with its newest disk, where it resumed older memory with an older disk. Saved memory expires more often on such a link.

## The budget lapsed whenever a flush landed

**Found by:** a tester of the fix

On a steady link of 2 MiB/s that its host had just found full, a guest was answered 246 MiB in a second, and a power cut 62 s later lost the last of them.
The link counted as full only while uploads queued, and the queue empties at the end of every flush. The budget now holds for a minute after that, at the
highest rate that the link has shown since: `a_link_that_was_full_is_known_for_a_minute_after_its_queue_has_emptied`. So a burst of writes in that minute can be slowed.

The tester also measured the cost beside heavy neighbours. A Linux guest took 62 s and not 4 s to write 24 MiB on a link of 3 MiB/s, and a probe up to 18 s and
not 3 s for 4 MiB at 8 MiB/s.

That unit test has since been seen to fail with the correction taken out.

## An idle link had no budget

The budget knew only a link that had been full. So on an idle link of 1 MiB/s a guest was answered 80 MiB at once, and a power cut 62 s later lost them.

Now the root disks of a host may together hold 8 MiB, or what the link has been shown to carry in 10 s. Before they take more, the host uploads
*samples* under `selftest/`, and deletes them (`crates/core/store/src/link_gauge.rs`). The first has 256 KiB, and each may be four times the last, up to 16 MiB.
They stop once the link has been shown to carry enough. Two slow ones show that it is full, and the budget above then holds. What they show is kept for a minute.
If one is not taken within 3 s the bucket counts as away, and writes pass as they did before, so that an outage is still ridden out.

An early flush would measure the link too, and waste no bytes. But a flush of the root disk alone voids a Linux guest's saved memory, so a small burst
on a healthy bucket would then have made a crash boot the machine.

`a_burst_is_answered_only_as_far_as_an_idle_link_has_been_shown_to_carry_it` failed without the fix, and the script that showed the bug now holds. The gauge has three
tests in virtual time, such as `an_idle_link_that_is_too_narrow_is_found_full_by_samples`.

A reviewer had found that a budget for each disk would pass the test of the host's budget, and so it did. `the_root_disks_of_a_host_share_one_budget` has
four disks, as the first script had, and fails with such a budget.

### Cost

A probe wrote 1 MiB at a time on a host that had just started. These are three alternating runs of one debug build, with the gauge off and on.

| Bucket | Burst | Without | With | Slowest write, without and with |
| --- | --- | --- | --- | --- |
| 20 ms for a write | 32 MiB | 0.14, 0.24, 0.20 s | 0.21, 0.23, 0.32 s | 0.02 and 0.05 s |
| 20 ms for a write | 200 MiB | 1.34, 1.02, 1.42 s | 1.65, 1.44, 1.55 s | 0.05 and 0.11 s |
| 150 ms, 100 MiB/s | 32 MiB | 0.18, 0.22, 0.14 s | 0.41, 0.59, 0.22 s | 0.01 and 0.30 s |
| 150 ms, 100 MiB/s | 200 MiB | 0.94, 1.20, 0.59 s | 2.50, 2.50, 1.36 s | 0.01 and 1.09 s |

A host whose disks hold over 8 MiB pays for a few writes and deletes each minute. While a sample is on its way, every disk that holds 256 KiB waits for it.
In 100 MiB that were written while the bucket was frozen, one write waited for 3 s and all were answered. On a narrow link a burst now goes at the link's pace
from the start, and a Linux guest's root disk is then flushed without its memory. A host that dies with a sample on its way leaves it under `selftest/`, where nothing removes it.

## What is left

A link can narrow or fail after it has been measured, and then carries less in a minute than was answered. The machine stops answering in time, but a crash
loses the write. `testing/blackbox/known-bugs/L26-link-narrows-after-a-write.py` shows it. No budget closes this, since that can happen just after any answer.
Only a root disk whose every write waits for the bucket would, and that is a volume.

A link that does not carry 256 KiB in 3 s cannot be told from an outage, and has no budget until uploads fill it. The first 256 KiB of each of very many disks
are not held back either, and a disk can wait behind its machine's memory if that set out earlier: see [L45](L45-root-disk-waits-behind-a-checkpoint.md).
