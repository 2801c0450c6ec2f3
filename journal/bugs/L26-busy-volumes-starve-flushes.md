# L26. While volume writes filled the link to the bucket, no periodic flush and no suspend landed

**State:** fixed

**Found by:** a tester of the core, on `6a99c521`.

**Attacked:** yes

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

A reviewer had found that a budget for each disk would pass the test of the host's budget, and so it did. `the_root_disks_of_a_host_share_one_budget` has
four disks, as the first script had, and demands that each write is committed within a minute of its answer.

## Measuring an idle link was tried, and undone

**Found by:** a tester of this fix.

The budget knows only a link that has been full. So on an idle link of 1 MiB/s a guest is answered 80 MiB at once, and a power cut 62 s later loses them.

Commit `11812649` let a host's root disks hold 8 MiB, or what the link had been shown to carry in 10 s. Before they took more, the host uploaded
*samples* of 256 KiB to 16 MiB under `selftest/`, and deleted them. An early flush would have measured the link too, but would void a Linux guest's saved memory.
The script for the bug then held. A burst of 200 MiB took 1.4 to 1.7 s and not 1.0 to 1.4 s on a bucket of 20 ms, and 1.4 to 2.5 s and not 0.6 to 1.2 s on one of 150 ms.

A tester then found this:

| Attack | With samples | Without |
| --- | --- | --- |
| An idle link narrows to 1 MiB/s after it was measured, and a machine is suspended. | A sample of 14 to 16 MiB cost the living host its lease, and a neighbour its memory, in 2 of 2 runs. | Held in 2 of 2. |
| Calls take 1 s longer for 3 s on a wide link, while a Linux guest syncs 12 MiB. The power is cut. | The link was taken for full, the disk went alone and the machine booted, in 2 of 2. | Resumed in 2 of 2. |
| The power is cut during a sample, or the bucket fails for 3 s just then. | The sample was there after 320 s, and `fsck` did not count it. | There is none. |
| A link of 1 MiB/s has a shaper with a burst of 512 KB, or stalls once for 3.5 s, or denies `selftest/`. | 80 MiB were answered and lost, in 2 of 2 runs each. | This is the bug. |
| Eight hosts share 4 MiB/s, and begin to write 36 MiB each 2.5 s apart. | 7 and 6 of the 8 lost it. | 6 did. |

So samples took memory from guests whose host had not crashed, and an ordinary shaper defeated them. The old bug needs a narrow link, a burst and a crash together. They were removed, with their tests.

## The cause was removed

What was left was that an unknown link counted as infinite: 80 MiB were answered at once on an idle link of 1 MiB/s, and lost 62 s later. Root disks now hold only what has lately
landed, and are staged to show more ([the decision](../decisions/uploads.md)). `flush-minute` states the least link, since no system can land an answered write over a link that has just collapsed.

`a_large_write_is_flushed_in_a_minute_over_a_narrow_link_that_was_idle` and `a_large_write_is_flushed_in_a_minute_though_the_link_then_narrows` failed before.
