# What a Linux machine's sleep writes

## The problem

[The layout](chunk-layout.md) was tuned on probes, whose sleeps change 25 pages of a working set of 256.
A Linux sleep changes 400 to 600 pages, and up to several thousand after a garbage collection in the guest.
Its working set has 4,000 to 16,000. On `ebe6d54` the Linux reference load took 1.30 to 1.44 writes a sleep,
and a Node server's first sleep wrote 30 MiB. The targets are 1.2 writes, twice the bytes that changed, and
stored bytes that level off within twice the live ones.

To try rules quickly, we recorded the page numbers and working sets of real guests' commits, and replayed
them through the chunk store with noise for contents. A record of 30 to 90 sleeps was repeated to make
1,000, so a replay's heap stops growing where a real one would not. The recorder was not kept. The tests in
`crates/core/chunks/tests/chunks/linux.rs` have loads of the same shape.

There were three causes.

1. **An entry held only 4 MiB.** What changed and what was moved together went past that, into side packs.
2. **The wake rule had no limit.** It gathered thousands of pages in one commit.
3. **The wake rule never finished.** It counted reads with gaps of 16 chunks, found hundreds, and could not
   get below its limit. So it spent all its credit for ever, and that credit was 2.35 times what changed.

## What was built

- An entry takes up to 16 MiB of a space, or a sixteenth of the space if that is less, and never less than
  4 MiB. So a probe of 64 MiB commits as before. A larger commit is a bulk write, and goes as side packs.
- The three rules share one limit: 3 MiB, or twice what changed. A large pack is emptied over several commits.
- Compaction leaves an entry enough room to stay one write, unless garbage has passed the live data.
  The first version lacked that exception, and a machine that nearly filled every entry would never have
  been compacted.
- Beyond its first 32 chunks, a commit earns credit at 80%, and no longer 135%.
- The gap that a wake's read spans grows with the working set, to 128 chunks.

## Replayed

Each cell has four forks, at 1,000 sleeps each: two that were thawed at each wake, and two that were restored. Both
rows have the larger entries, so the first is better than `ebe6d54` was.

| | writes a sleep | written / changed | most extra chunks in a sleep | worst stored / live | reads of a cold wake | MiB of it |
| --- | --- | --- | --- | --- | --- | --- |
| old rules | 2.00, 1.77, 1.52, 1.53 | 2.24, 2.23, 2.31, 2.29 | 6,967 to 13,227 | 1.73 to 1.79 | 79, 89, 116, 183 | 84, 91, 52, 81 |
| **new rules** | 1.00 for all | 1.64, 1.55, 1.91, 1.84 | 1,076 to 2,967 | 1.78 to 1.98 | 70, 77, 74, 82 | 121, 130, 96, 125 |

The price is that garbage peaks higher, and that a cold wake's fewer reads bring
more bytes. Most of those reads are of the parent's packs, which compaction leaves alone.

These were tried and dropped. All but the first were replays of 350 sleeps.

| Tried | Outcome |
| --- | --- |
| Only the limit on what moves, with the old credit and gaps | Real guests still wrote 1.57 to 2.27 times what changed, in up to 1.34 writes. |
| Move at most what changed, and not twice that | The largest sleep was up to a quarter smaller, but stored / live reached 2.09, because large packs took several commits to empty. |
| The same, with half of the room kept for the space rule | It still reached 2.05. |
| Put the pages that change at every sleep at one end of the pack | We expected shorter reads. They were 114 to 135 MiB with it, and 115 to 134 without. |

## Measured

These are emulated guests on `309c138`, on a computer with a load average of 70 to 90. Every answer was right.
Bytes are counted before compression. After it, a sleep uploads 0.4 to 1.0 times what changed.

`roost-test bench --guest linux --machines 4 --parents 0 --load 50 --only-wakes-per-s 8`, with eleven more
stages of a minute, and 1,659 sleeps in all:

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| writes a sleep | 1.06 | 1.02 | 1.00 | 1.03 | 0.99 | 1.00 | 1.00 | 1.02 | 0.99 | 1.00 | 0.99 | 1.00 |
| written / changed | 1.14 | 1.17 | 1.24 | 1.16 | 1.18 | 1.21 | 1.21 | 1.15 | 1.19 | 1.17 | 1.16 | 1.21 |
| stored / live | 1.30 | 1.44 | 1.47 | 1.53 | 1.64 | 1.66 | 1.61 | 1.66 | 1.65 | 1.65 | 1.64 | 1.70 |
| the whole bucket, MiB | 905 | 949 | 978 | 988 | 1,028 | 1,039 | 1,029 | 1,063 | 1,045 | 1,053 | 1,046 | 1,069 |

The last row is the bucket's own count, with the image and whatever awaits deletion. It grew by 31 MiB a minute
at first, and by 6 from the fifth minute on, while 120 MiB a minute were written.

With the reference mix of requests, `--machines 8 --parents 2 --load 12`, in eight stages of 90 s and 1,169 sleeps:

| Stage | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| writes a sleep | 1.10 | 1.15 | 1.07 | 1.02 | 1.03 | 1.09 | 1.01 | 1.01 |
| written / changed | 1.56 | 1.73 | 1.72 | 1.76 | 1.77 | 1.76 | 1.73 | 1.75 |
| stored / live | 1.18 | 1.28 | 1.32 | 1.32 | 1.33 | 1.32 | 1.37 | 1.35 |
| the whole bucket, MiB | 677 | 768 | 820 | 836 | 881 | 934 | 952 | 966 |

Here the bucket had **not** levelled off, though the ratio had. A fork's live data grows until it has rewritten all
of its parent's heap. The ratio includes the two parents, which have no garbage.

The probes' reference load costs what it did, by `cargo test -p roost-chunks costs`: 2.21 bytes written for each
one changed, in one write, and 7.5 reads for a cold wake.

## Limits

- A sleep that changes more than 16 MiB takes a write for each side pack.
- A large working set that is scattered over the machine's own packs is now gathered over many sleeps, and not at the first.
- Merging the layers of the map is outside the limit. It writes 3 MiB for each 256 MiB of data, seldom.
