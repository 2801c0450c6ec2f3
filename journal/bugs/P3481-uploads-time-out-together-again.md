# P3481. After a link had narrowed, uploads timed out together again and again

**State:** fixed

**Found by:** `no_machine_answers_with_an_old_write_and_all_catch_up_once_a_fast_link_has_become_narrow`, once other changes had shifted its schedules. One schedule in 26 showed it.

## How it showed

A link fell from 500 to 2 MiB/s under five writing machines. Nothing was committed for 141 s, and one machine had not caught up after 180 s.

## Cause

Fifteen packs of 8 MiB were in flight, and together needed 60 s. An upload kept its room on the link between its attempts, so all fifteen were sent again at once.
They timed out together three times, which wasted 80 s. That takes a link on which an upload shows no progress, as behind a proxy with large buffers.

## Fix

An upload that has timed out while the bucket answers the lease's calls puts the limit on uploads back to its first 16 MiB, and queues for room again.
To queue again alone changed nothing: a slow upload lowers the limit only by its own size, and the fast link had raised it far above what was in flight.

## Test

That test.

In the simulator, the first commit after the fall now comes after 28 s and not 115 or 141, in its first two schedules. The last comes after 93 and 112 s, where it took 159 and over 180.
Flushes are still late, which is [L1063](L1063-sudden-narrowing-makes-a-flush-late.md).
