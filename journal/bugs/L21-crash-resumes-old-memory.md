# L21. A crash resumed memory of any age

**State:** partly fixed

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

`linux-crash` has its earlier words again. The README's limit had never changed.

A whole capture of any size was not built, since it would hold the root disk's flush up until the machine
stopped answering; see [flushing-memory.md](../decisions/flushing-memory.md).

**What is left.** Expiry is a commit too. If the bucket takes no commit while the host's lease is live, as in
an outage that it rides out, and the host crashes before one lands, the memory is older by as long as that
lasted. To hold answers back instead, as for a late root disk, would stop every running Linux machine 20 to
55 s into an outage, against `ride-out`. Holding them back only while renewals succeed would narrow this to
outages, and has not been tried. `old_memory_is_not_resumed_after_a_crash_that_ends_a_time_without_commits`
shows it, and is expected to fail.

## Tests

In the simulator, `flushing::memory_that_changes_faster_than_it_is_staged_is_still_captured_every_minute`
(without the fix, no capture in 45 s) and
`memory_that_cannot_be_saved_again_is_not_resumed_after_a_minute_or_an_acknowledged_flush` (it was resumed).
The reproduction on real processes holds.

`staging_leaves_the_saved_memory_whole` demanded the resume of memory that was a minute old. It now kills the
host 12 s sooner, still in the middle of staging. The oracle allows saved memory to be given up only for a
guest that flushes it, and only when it is 48 s old or a flush has been asked for.

## Cost

A guest that changes its memory fast pauses every 40 s, and uploads up to 256 MiB more each time. After a
crash, a machine whose memory could not be saved boots where it used to be resumed from older memory. No
format changed.
