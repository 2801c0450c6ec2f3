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
