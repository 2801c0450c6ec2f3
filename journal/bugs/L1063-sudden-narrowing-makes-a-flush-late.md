# L1063. A flush is late if a fast link suddenly becomes narrow

**State:** open

**Found by:** a separate review of the limits in the documents.

## Known issue

If a host's link to the bucket suddenly falls to a small part of its rate, a root disk's flush can take over a minute, though the link still carries 2 MiB/s. The machine stops answering first, so only work that answered nobody gets older.
`known_bug_a_flush_is_late_once_a_fast_link_has_suddenly_become_the_narrowest` shows it for a fall from 200 MiB/s.

## Why it stays

Root disks may hold what the link carried in 2 s, up to 256 MiB. Those writes have been acknowledged, and 2 MiB/s needs up to 128 s for them. Nothing that is done after the fall can help.
The only remedy is to treat every link as the narrowest. That would hold all of a host's disks to 8 MiB for each round trip to the bucket, and was not built.

The documents' quarter is the bound for a host that is full of other saves. One machine alone keeps its minute in a fall from 20 to 2 MiB/s, as `a_write_is_flushed_in_a_minute_though_the_link_suddenly_falls_to_a_tenth` shows.
