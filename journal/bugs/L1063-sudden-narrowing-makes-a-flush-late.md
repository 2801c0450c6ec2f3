# L1063. A flush is late if a fast link suddenly becomes narrow

**State:** open

**Found by:** a separate review of the limits in the documents.

## Known issue

If a host's link to the bucket suddenly falls to a small part of its rate, a root disk's flush can take over a minute, though the link still carries 2 MiB/s. The machine stops answering first, so only work that answered nobody gets older.
`known_bug_a_flush_is_late_once_a_fast_link_has_suddenly_become_the_narrowest` shows it for a fall from 200 MiB/s.

## Why it stays

Root disks may hold what the link carried in 2 s, up to 256 MiB. Those writes have been acknowledged, and 2 MiB/s needs up to 128 s for them. Nothing that is done after the fall can help.
The only remedy is to bound what is unflushed on every link. That was built with three bounds, and measured in the simulator on a link of 500 MiB/s.
The rates are in MiB/s, for a bucket that is 20 and 100 ms away.

| root disks, and one step | fall during writes | fall during a checkpoint | writes to a root disk | suspends |
| --- | --- | --- | --- | --- |
| 256 and 128 MiB, as today | late | late | 411, 202 | 193, 106 |
| 48 and 128 MiB | in time | late | 253, 79 | 193, 106 |
| 32 and 16 MiB | in time | in time | 201, 61 | 140, 51 |
| 8 and 1 MiB | in time | in time | 44, 10 | 41, 9 |

Those falls are of one machine alone. Only the last bound is enough for a full host, where the third still allows 96 MiB, or 48 s, ahead of a write that may be 30 s old.
None was kept. With the last, a host that has 30 s after a SIGTERM could save 270 MiB to a distant bucket, so it would lose more than this bug does.
That is no argument against the bound of 48 and 128 MiB, a fix that is left to take: it mends a fall during one machine's writes, and costs only their speed.

The documents' quarter is the bound for a host that is full of other saves. One machine alone keeps its minute in a fall from 20 to 2 MiB/s, as `a_write_is_flushed_in_a_minute_though_the_link_suddenly_falls_to_a_tenth` shows.
