# L3080. A quiet machine's flush waited for its neighbours' slow steps, and lost its memory

**State:** fixed

**Found by:** the simulator's test of [L624](L624-neighbours-save-costs-a-flush-its-memory.md), once other changes had shifted its schedule.

## How it showed

On a link of 2 MiB/s, four machines slept with 70 MiB each. A fifth changed a few pages, and was captured at 105.1 s. That save had not been sent by 112.2 s,
when its root disk had to go alone, so a crash would have booted it. This happened in 4 of 30 other schedules too.

## Cause

The sleeps had steps of 8 MiB or more, since the link did not count as full whenever they were granted. Each pair took 9 s. While the next pair's packs queued behind them the link did
count as full, and a class may then have only one step of 1 MiB in flight. So the small save, which L624 lets go beside the others unless the link is full, waited for them.
It mostly got its turn when the limiter's queue was empty for a moment, after up to 8 s. Here the entries of one pair queued behind the packs of the next, and no such moment came.

## Fix

One running guest's save at a time, of up to 384 KiB, gets its turn whatever is in flight. The limiter keeps uploads of up to 512 KiB apart from larger ones, so it does not wait there either.

| From the quiet machine's capture to its next entry | Median | 90% | Slowest | Schedules that fail |
| --- | ---: | ---: | ---: | ---: |
| Before | 0.43 s | 7.5 s | 8.3 s | 4 of 30 |
| After | 0.03 s | 0.04 s | 0.07 s | 0 of 100 |

Two other ways were considered, and not built. A save of up to 1 MiB could go beside too, but it would queue behind the large packs while it held its log's position,
where its root disk could not pass it. Or the host could remember that its link was full, and keep its steps small. That would leave the first steps on an unknown link as slow as they are.
Larger saves are still [L853](L853-flush-beside-large-sleeps.md), which had understated how little changed memory it takes.

## Test

`a_running_machine_always_has_saved_memory_beside_neighbours_sleeps_that_take_minutes`, which is unchanged, and
`one_tiny_hurried_save_at_a_time_goes_beside_steps_from_before_the_link_was_full`.

## Cost

Each class of memory may have 384 KiB more in flight. The bound on a root disk's flush over the narrowest link rises from 50 s to 54 s, within the promised minute.
