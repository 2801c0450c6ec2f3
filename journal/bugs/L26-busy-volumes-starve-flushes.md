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

## What is left

The share is no more than that. If a host's machines write more to their root disks than a fifth of a full link carries,
their flushes are late and they stop answering until those land. `disk-minute` holds, but the brief's flush in every 60 s
does not. In `testing/blackbox/known-bugs/L26-busy-disks-flush-late-on-a-full-link.py`, four machines write 32 MiB each beside
the load above, and all lose that to a power cut 62 s later. Without the volume writes they keep it.

A larger share for a flush that is nearly late would move the bound, at the cost of volume writes, and has not been tried. No
share can keep up with guests that write faster than the whole link, unless their writes are slowed.
