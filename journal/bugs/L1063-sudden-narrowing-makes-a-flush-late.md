# L1063. A flush is late if a fast link suddenly becomes narrow

**State:** partly fixed

**Found by:** a separate review of the limits in the documents.

## How it shows

If a host's link to the bucket suddenly falls to a small part of its rate, while several machines write to their root disks or one is being saved, a flush can take over a minute, though the link still carries 2 MiB/s. Five machines showed it in a fall from 500 MiB/s.

## What holds

Nothing that was confirmed is lost, and `flush-minute` excludes such a fall. A machine stops answering before a write is a minute old, so `disk-minute` holds, and it answers again once its flush has landed:
`no_machine_answers_with_an_old_write_and_all_catch_up_once_a_fast_link_has_become_narrow`.

## Fix

One root disk now holds at most 48 MiB, which 2 MiB/s carries in the 25 s between its falling due and its machine's falling silent. The host's budget is as it was.
The bound is lifted while a save waits for the guest's sync, so that no exit takes longer. It does not apply in an outage, nor in format 5, where a disk makes room by giving up its saved memory.

A bound of 48 MiB on all the disks together was built too. These figures are from the simulator, on a link of 500 MiB/s. Pairs are for a bucket that is 20 and 100 ms away. A write is late at 55 s.

| | before | 48 MiB for the host | 48 MiB for each disk, as kept |
| --- | --- | --- | --- |
| One machine: oldest write after a fall, s | 66, 88 | 20, 20 | 20, 20 |
| One machine: writes, MiB/s | 366, 145 | 253, 79 | 253, 79 |
| Three machines: oldest write after a fall, s | 71, 120 | 21, 32 | 82, 37 |
| The same at 20 ms, in five more schedules | 69 to 202 | not run | 21 to 48 |
| Three machines: writes, MiB/s | 448, 234 | 315, 110 | 456, 206 |
| Exit after a SIGTERM, with one guest writing files, s | 1.5, 2.7 | 1.3, 3.2 | 1.3, 1.9 |
| With four | 1.4, 2.4 | 1.3, 6.7 | 1.3, 2.0 |
| With twelve, at 100 ms | 8.6 | 14.0 | 9.0 |
| The same, in five more schedules | 8.6 to 9.4 | not run | 8.4 to 9.0 |

The bound for the host mends more falls. It was not kept because a SIGTERM waits for the guests' syncs, and a host that is killed or signalled again meanwhile loses their memory.
The earlier claim below, that it costs only the speed of writes, had missed that. Lifting it at the signal still left 4.0 s for four guests, whose caches had filled by then.

## Test

`one_machines_writes_are_flushed_in_a_minute_though_a_fast_link_becomes_the_narrowest` was expected to fail until then, and now has a distant bucket too.

## Cost

One machine's sustained writes to its root disk are 31% slower with a bucket that is 20 ms away, and 46% slower at 100 ms. A guest that writes faster keeps more files in its cache.

## Why the rest stays

Root disks may together hold what the link carried in 2 s, up to 256 MiB. Those writes have been acknowledged, and 2 MiB/s needs up to 128 s for them. Nothing that is done after the fall can help.
The only remedy is to bound what is unflushed on every link. That was built with three bounds, and measured in the simulator on a link of 500 MiB/s.
The rates are in MiB/s, for a bucket that is 20 and 100 ms away.

| root disks, and one step | fall during writes | fall during a checkpoint | writes to a root disk | suspends |
| --- | --- | --- | --- | --- |
| 256 and 128 MiB | late | late | 411, 202 | 193, 106 |
| 48 and 128 MiB | in time | late | 253, 79 | 193, 106 |
| 32 and 16 MiB | in time | in time | 201, 61 | 140, 51 |
| 8 and 1 MiB | in time | in time | 44, 10 | 41, 9 |

Those falls are of one machine alone. Only the last bound is enough for a full host, where the third still allows 96 MiB, or 48 s, ahead of a write that may be 30 s old.
None was kept. With the last, a host that has 30 s after a SIGTERM could save 270 MiB to a distant bucket, so it would lose more than this bug does.
The bound of 48 and 128 MiB seemed to cost only the speed of writes, and led to the fix above.

The documents' quarter is the bound for a host that is full of other saves. One machine alone keeps its minute in a fall from 20 to 2 MiB/s, as `a_write_is_flushed_in_a_minute_though_the_link_suddenly_falls_to_a_tenth` shows.

## Known issue

If a host's link to the bucket suddenly falls below a quarter of its rate, while several machines write to their root disks or one is being saved, flushes can come over a minute apart.
Those machines stop answering until theirs have landed.
`known_bug_five_machines_writes_are_flushed_in_a_minute_though_a_fast_link_becomes_the_narrowest` shows it.
