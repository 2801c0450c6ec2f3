# L21. A crash resumed memory of any age

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** by reading

## How it showed

A process rewrote 100 MiB of memory every second, and nothing wrote to the root disk. When its host lost
power it was resumed as it had been over 100 s before its last answer. `linux-crash` had been reworded in
`9e2fb79` to allow that.

## Cause

A flush captured the guest only once staging had left 64 MiB at most, which never happened. Nothing bounded
the age of the memory that stayed in the record meanwhile. The same held for a guest that would not park, and
a flush that a client had asked for could be acknowledged over older memory.

## Fix

- Once memory that a crash would resume is 40 s old, the guest is captured whole, with up to 256 MiB of
  changes and whatever the rate limit says.
- If that cannot be done the memory expires at 52 s, and a crash boots the machine, as `linux-crash` says.
- No entry overtakes another. So if a large one would not land in time at the rate of the last, the memory
  expires before it.
- A flush that is acknowledged without the memory expires the older memory.
- Expiry is a commit too. If none has landed 55 s after the guest ran on from the saved memory, the machine
  stops answering until one does, as for a late root disk. Sleeps and wakes meanwhile do not restart that time.
- In an outage that began before the memory was due to expire, answers stop at 58 s. So that this does not cut a
  long ride-out short, such a host saves memory sooner: every 8 s at `--ride-out-s 55`, and as before up to 26.
- A capture that is waiting for the bucket counts like saved memory, since it may land at any moment.

`linux-crash` has its earlier words again. The README's limit had never changed.

A whole capture of any size was not built, since it would hold the root disk's flush up until the machine
stopped answering; see [flushing-memory.md](../decisions/flushing-memory.md).

A taker cannot refuse old memory instead: a wake writes nothing, so the record of a machine that ran looks like that
of one that slept.

## Tests

In the simulator, `flushing::memory_that_changes_faster_than_it_is_staged_is_still_captured_every_minute`
(without the fix, no capture in 45 s) and
`memory_that_cannot_be_saved_again_is_not_resumed_after_a_minute_or_an_acknowledged_flush` (it was resumed).
`old_memory_is_not_resumed_after_a_crash_that_ends_a_long_ride_out` had memory of 70 s ago, and
`a_machine_stops_answering_before_a_capture_that_waits_for_the_bucket_is_a_minute_old` got an answer.
The reproduction on real processes holds.

`staging_leaves_the_saved_memory_whole` demanded the resume of memory that was a minute old. It now kills the
host 12 s sooner, still in the middle of staging. The oracle allows saved memory to be given up only for a
guest that flushes it, and only when it is 48 s old or a flush has been asked for.

## Cost

A guest that changes its memory fast pauses every 40 s, and uploads up to 256 MiB more each time. After a
crash, a machine whose memory could not be saved boots where it used to be resumed from older memory. A
machine whose commits do not land, or are stuck behind a long upload such as a large checkpoint's, answers nothing
from 55 s after its last capture that did land. No format changed.

With a ride-out of over 26 s a running Linux guest is paused and uploaded more often, up to four times as often. One
whose memory could not be saved in that time stops answering before the ride-out is over, as it does for a late
root disk.

## Attempts to break it

These were made separately from the fix.

- In the simulator, with commits refused and renewals succeeding, a crash resumed memory that was 70 s old. That led
  to holding answers back. By reading, a machine that slept and woke meanwhile escaped every limit, since each wake
  restarted the clock. `old_memory_is_not_resumed_after_a_crash_that_ends_a_time_without_commits` covers both. It and
  `a_machine_whose_memory_is_overdue_answers_again_once_commits_land` failed before.
  `memory_that_grows_old_in_an_outage_does_not_cut_the_ride_out_short` guards `ride-out`. A real guest whose commits were
  refused gave its last answer 54 s after a checkpoint, and answered again as soon as they landed.
- The old `staging_leaves_the_saved_memory_whole` was wrong: it demanded the resume of memory a minute old, which the
  promise forbids. Its replacement makes the same assertions, with staging under way.
- The oracle's excuse for expiry is needed, and is a little wider than the code: it counts from when the memory last
  changed, and not from its capture. `a_machine_is_resumed_after_a_crash_whenever_that_comes_and_whatever_it_wrote`
  would show an early expiry. The oracle has no upper limit on the age of resumed memory; only the scenarios check that.

A third reading found one more window, which is now closed. Answers were held only while the record had memory to
resume. If it had none, a capture waited over a minute for the bucket, and the host crashed just after that landed, the
memory that was resumed was too old.
