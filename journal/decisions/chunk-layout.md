# How chunks lie in the bucket

## The problem

At the reference load a sleep changes about 25 pages of a 256-page working set. Four targets pull against each other:

- one bucket write for each sleep, compaction included;
- at most 2.5 bytes written for each byte changed;
- at most 2 bytes stored for each live byte;
- a cold wake in about 4 median bucket reads, at the 10,000th wake as at the 10th.

With no compaction, the working set ends up in dozens of packs that are mostly dead. A wake waits for the slowest of
its reads, so their number matters, and a second serial round costs about as much as the first.

## What was built

**Everything is a 4 KiB chunk:** pages, nodes of the page map, and the list of the working set. A pack is a row of
chunks with no header and no index. Any range of it can be read, hashed and put in the cache before anyone knows what
is in it. That is what makes one round possible: the map and the data arrive together.

**The manifest** is the root of the hashes. It has a table of packs with a count of references to each, the roots of
the map's layers, and the ranges that a cold wake should read. It is 220 bytes at the reference load.

**The map is layered.** A commit writes its entries as a new sorted layer, and merges it into the next once it has a
third of that one's entries. Each layer is a tree of 85-entry nodes. A wake reads the small layers whole. Of the large
ones it reads only the upper nodes, and leaves come on demand. Commits copy the entries of hot pages up into the small
layers, so a large machine wakes without its large map.

**Compaction rides on commits.** There is no compactor and no second write. Three rules pick what to carry along:

1. *Wake.* At 12 reads, the hot chunks of the least useful reads are gathered. This runs only while an allowance,
   earned by changed pages, is not in debt.
2. *Space.* When the log's own packs weigh 1.75 times what is live, the sparsest are emptied, down to 1.55.
3. *Count.* At 36 small packs, those of the commonest size are merged.

Another log's packs are never emptied, so a fork copies at most its working set. A commit that someone waits for
carries only what is cached, and fetches the rest in the background for a later one.

## What it costs

These are counts, not times, from `cargo test -p roost-chunks costs -- --nocapture`, on a bucket in memory. They
include maps and manifests. Packs are deleted as soon as they are dropped. A cold wake starts with the manifest in
hand, prefetches, and then asks for each run of its *next* working set in turn.

| workload | written / changed | stored / live, mean (worst) | manifest | cold reads, mean (most) | rounds | read |
| --- | --- | --- | --- | --- | --- | --- |
| reference, 10,000 sleeps | 2.21 | 1.51 (1.82) | 220 B | 7.5 (12) | 1.00 | 2.1 MiB |
| the same within 256 MiB of data | 2.10 | 1.04 (1.05) | 452 B | 9.1 (13) | 1.00 | 3.4 MiB |
| 16 pages | 1.49 | 1.61 (1.96) | 110 B | 2.0 (2) | 1.00 | 0.1 MiB |
| 8,192 pages | 2.52 | 1.66 (1.78) | 909 B | 74 (101) | 1.00 | 77 MiB |
| half of it jumps, within 64 MiB | 3.17 | 1.73 (1.79) | 847 B | 203 (240) | 24.6 | 13.5 MiB |

Every sleep in the first two rows was one write. A volume that commits one random page 10,000 times writes 8 KiB at the
median and 124 KiB at p99. It had at most 65 packs and 853 bytes of manifest.

The last row is bad, and I know no cure in the layout. Nobody can prefetch pages that are chosen at random, so each
run that jumped costs a read, and often one more for its leaf of the map. Fetching the rest in the background has since
brought it to 6.5 rounds, for 119 MiB read: see [cold-wakes.md](cold-wakes.md).

## What was tried

**How many reads a wake may take** (rule 1), at the reference load:

| limit | written / changed | cold reads, mean (most) |
| --- | --- | --- |
| 6 | 2.33 | 6.1 (17) |
| 8 | 2.32 | 5.8 (11) |
| **12** | 2.21 | 7.5 (12) |
| 24 | 1.77 | 13.0 (17) |

At 6 the allowance runs out, gathering stops for a while, and the worst case is worse. I kept 12: it leaves room
under 2.5 for records and root disks.

**A margin around the working set.** 5% of the set moves to neighbouring pages at each wake, and each such page was a
serial read. Within 256 MiB of data a cold wake took 3.68 rounds with no margin, and 1.00 with one page on each side
of each run. Two pages gained nothing more and read 4.0 MiB, not 3.4.

**Hedged reads.** A read that is not back after twice the running median is sent again. For a round of 8 log-normal
reads, simulated (`cargo test -p roost-chunks hedging -- --nocapture`), in medians:

| | p50 | p99 | reads sent |
| --- | --- | --- | --- |
| plain | 2.30 | 5.85 | 1.00 |
| hedged | 2.27 | 4.10 | 1.13 |

Kept, for reads that a request waits on. They have since been moved up to one median, which gives 1.90, 3.60
and 1.50 here: see [cold-wakes.md](cold-wakes.md).

**Rule 3 took three tries.** The figures are KiB written for each one-page commit of a growing volume, and
written / changed for the 8,192-page set.

| rule | volume | 8,192 pages |
| --- | --- | --- |
| at 24 small packs, merge the smallest | 81 | 2.54 |
| merge any size class that has 10 packs | 20 | 3.06 |
| **at 36 small packs, merge the fullest class** | 16 | 2.52 |

I had thought that the first was logarithmic. It is not: middling packs fill the limit, and are then copied again and
again. The second merges sooner than anything needs it.

**The rules ran in the wrong order.** Space came first, and gathering then left packs that a few cold pages kept
alive. The worst moment was 2.45 stored for each live byte. Now gathering goes first and takes such pages along: 1.82.

**Garbage below 256 KiB was ignored** at first. The 16-page machine then stored 3.47 times its data. The slack is now 64 KiB.

## Considered and not built

These are estimates.

- *The whole map in each commit.* Fine at 256 pages (3 or 4 chunks). At 1 GiB it is 12 MiB a sleep.
- *One copy-on-write tree.* 25 scattered writes touch up to 25 leaves and their parents, which doubles a sleep. A cold
  wake would have to walk it level by level.
- *A list of pages in each pack,* to tell compaction what is live there. It is one more thing to fetch. A pack's
  pages can only be in layers as young as the pack, and its count of references says when all are found.

## Limits

The rules were later bounded, and their credit lowered for large commits: see [linux-sleeps.md](linux-sleeps.md).

- Merging a layer, or emptying an old pack, holds the layers concerned in memory: about 15 MiB for each GiB of data,
  twice over. That is fine for some GiB and wrong for hundreds. It should then stream.
- A manifest grows with the data: 2 to 3 bytes for each 4 MiB written in bulk, about 10 for each other pack.
- A space with no changes does not compact. A root disk that has stopped changing can keep a few entries alive whose
  memory pages are dead.
- Duplicates are found only among a commit's own pages, the pages that it overwrites and the working set.
- Packs are compressed in frames of 64 chunks, where that pays. See [compression.md](compression.md).
