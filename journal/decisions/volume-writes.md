# Volume writes

## The problem

An acknowledged write should take 1.3 bucket writes at the median. Runs of one build gave anything from 1.0 to 1.74.

A volume has one commit in flight, and writes that come meanwhile share the next. So a write that finds its volume busy
waits for the rest of one commit and the whole of another. Under Zipf, the busiest machine at 10× load writes 84 times a
second if it has a volume, which is one chance in ten. A short run's median is a draw of that lottery.

## Options

These come from a small model of the queue and of the bucket's delays, not from Roost. It gave the old design
1.03 to 1.53 in eight runs of ten, which is what we had seen. Waits are medians, in bucket writes.

| | 1 write a second | 20 | 84 | puts for each write, at 84 | runs that meet 1.3 |
| --- | --- | --- | --- | --- | --- |
| one commit at a time | 1.04 | 1.61 | 1.81 | 0.20 | 66% |
| the same, sent again when late | 1.03 | 1.58 | 1.78 | 0.25 | 75% |
| two in flight, acknowledged in order | 1.02 | 1.38 | 1.77 | 0.31 | 87% |
| any number, in order | 1.01 | 1.25 | 1.81 | 1.00 | 88% |
| **one at a time, sent twice at once** | 0.84 | 1.23 | 1.44 | 0.49 | 97% |
| any number, in any order | 1.00 | 0.90 | 0.76 | 1.00 | 100% |

I had expected pipelining to be the answer. But an entry counts only once all before it are known to be ours, since any
of them may be a taker's claim. A busy volume then waits for the slowest of several writes, and gains nothing.

Acknowledging in any order is the only real cure. A taker would have to close several positions, and so there would no
longer be one commit point. Writing data beside the log and trusting the lease would make stored data depend on clocks.
We built neither.

## The choice

For a second after a write has had to queue, the volume's commits are sent twice at once, and the first success counts.
The copies have the same bytes and the same condition. The fence already repeats writes, so the protocol is as it was.
A lone writer never queues, and pays nothing. Nor is anything over 64 KiB sent twice, or anything to a store that says `SlowDown`.

Measured on a quiet 32-core machine, both side by side, with a volume on every machine so that there is no lottery:
`roost bench --load 10 --volume-share 1 --working-set-pages 16 --seconds 10`. A third run ran out of time. The last
commit that sends once is `c97ee88`.

| | p50, in bucket writes | p50, ms | p99, in bucket writes | puts a second |
| --- | --- | --- | --- | --- |
| once | 1.36, 1.33 | 73, 71 | 5.7, 4.7 | 396, 402 |
| **twice** | 1.24, 1.25 | 62, 62 | 4.8, 4.7 | 636, 610 |

That meets the target, narrowly, for over half as many volume puts again. **A run whose busiest machine has a volume will
still miss it,** at about 1.4 by the model. The bucket's `refused_conditions` now rises with no takeover. S3 may answer the
race with 409, which would slow that host's calls for two seconds; that has not been tried.

## One bucket write for an `fsync` in Linux

SQLite committed 4 to 8 times a second against a write of 50 ms. Each flush of the guest's device is one bucket
write, and ext4 sends two when it commits its journal: one before the commit block, and one after it.

| Option | |
| --- | --- |
| Mount with `nobarrier` | Nothing would flush, so nothing would be durable. |
| Have the host acknowledge the first flush at once | A commit holds every earlier write, so the first flush is needless. But the host cannot tell it from the only flush of an `fsync` that has no journal commit. |
| **`journal_async_commit`** | The commit block has a checksum in place of the first flush, and `fsync` still waits for the second. |

The kernel allows that only with `data=writeback`. With `dioread_nolock`, a block that was allocated and not yet
written reads as zeros, so a file never shows another's bytes. New volumes are made without `metadata_csum`, with
which a torn transaction would fail the mount. A volume that was formatted otherwise is mounted as before.

The host also sent commits twice whenever a write was unsaved at the end of one. The kernel's own writeback set that
off, so it now takes a write that someone waits for.

`roost-test bench --sqlite --seconds 20` ran on debug builds of `309c138`, with the mount options as they are and as
they were, side by side and three times. Guests were emulated, and the load average rose from 70 to 150.

| | commits a second | bucket writes for each, with the lease's | a commit at p50, in bucket writes | its request |
| --- | --- | --- | --- | --- |
| two flushes | 6.7, 6.2, 5.7 | 2.27, 2.29, 2.32 | 2.23, 2.45, 2.26 | 2.37, 2.64, 2.51 |
| **one** | 12.3, 11.0, 9.3 | 1.16, 1.17, 1.20 | 1.18, 1.16, **1.31** | 1.30, 1.30, 1.64 |

The third run, on the busiest computer, missed 1.3. A release build gave 1.11. Those four runs then cut the
host's power 28 times, at random instants, mostly with files being made and deleted beside the database, and
wiped its cache. Every acknowledged row was there, and SQLite and `e2fsck` found nothing wrong.
