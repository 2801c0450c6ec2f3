# Cold wakes, a small cache, and a killed host

A cold wake is made of bucket round trips. Times here are often given in median bucket reads, about
26 ms. *Quiet* means a 32-core machine that ran nothing else. *Busy* means a shared one with a load
average of 50 to 100, which adds little to waits of this size while the load is light. The commands
and the results are in [journal/runs/performance.md](../runs/performance.md).

The first version met the target on the reference load, at about 2 reads. It had three cliffs beside it.

## The recorded working set or whole packs, hedged or not

Both alternatives are in commit `3334c01`, behind `ROOST_TRY_WHOLE_PACKS` and `ROOST_TRY_NO_HEDGING`,
and were removed in `04483b0`. Quiet, three runs of about 2,100 cold wakes, the four fleets side by side:
`roost bench --hosts 2 --load 10 --wipe-every-s 1 --seconds 14`.

| | p50 ms | p90 ms | p99 ms | calls for each wake |
| --- | --- | --- | --- | --- |
| **working set, hedged** | 54, 53, 53 | 89, 86, 86 | 194, 184, 181 | 7.4, 7.2, 7.3 |
| working set | 53, 53, 54 | 102, 102, 100 | 207, 218, 200 | 6.4, 6.5, 6.5 |
| whole packs, hedged | 53, 54, 54 | 86, 88, 88 | 182, 181, 186 | 7.0, 7.3, 7.3 |
| whole packs | 54, 54, 54 | 97, 102, 103 | 200, 214, 210 | 6.6, 6.7, 6.6 |

Hedging took about a tenth off the tail, for about a tenth more calls. The simulation in
[chunk-layout.md](chunk-layout.md) promised 30%. The difference was the benchmark: about one wake in
twenty loses its cache halfway through, and those make its p99. The next section has a cleaner one.

Whole packs are no worse here, because a reference machine holds little but its working set. With 64 MiB
in each (`--load 1 --fill-mib 64 --parents 8 --volume-share 0`, about 70 wakes a run):

| | p50 ms | MiB read for each wake | hosts' CPU for each wake, ms |
| --- | --- | --- | --- |
| **working set** | 41, 45, 49 | 1.3 | 14 to 15 |
| whole packs | 111, 123, 100 | 43 to 47 | 113 to 121 |

So a host reads the working set, except where whole packs are nearly free: a space of up to 8 MiB
is read whole, unless the bucket is swamped or that would add next to nothing.

## When to hedge

A hedge now races to the first byte, and a large loser is cancelled ([mass-recovery.md](mass-recovery.md)). So it can go
sooner. Quiet, two runs of about 540 cold wakes, the four fleets side by side: `roost bench --hosts 2
--machines 700 --load 10 --age-wakes 14 --put-ms 2 --volume-share 0 --cold --warm-up-s 0 --seconds 10`. A third ran out of time.

| sent again after | p50 ms | p90 ms | p99 ms | reads for each wake, warm ones too |
| --- | --- | --- | --- | --- |
| never | 57, 57 | 89, 90 | 145, 149 | 2.4, 2.3 |
| 2 medians, as in `54d8830` | 56, 56 | 84, 80 | 112, 105 | 2.4, 2.5 |
| 1.5 | 55, 56 | 78, 79 | 101, 100 | 2.6, 2.6 |
| **1** | 52, 52 | 68, 68 | 87, 93 | 3.0, 3.0 |

The last column counts the reads that ended. Half of all reads are now sent twice, for 4 to 8% more bytes than at 2 medians, and
5% more CPU. A read costs a twelfth of a write. Each cancelled one costs a connection too, which is dearer with TLS; that was not measured.

## A wipe in the middle of a wake

A wake that lost some of its reads to a wipe found that out by way of the map: the list, then the nodes, then the pages, a round each.
It now sees that the cache began afresh, and reads what is gone by place, in one round. With a wipe each second the p99 had been
7.4, 6.8, 8.3 and 12.5 reads. It was then 4.1, in one run of one host (`--hosts 1 --load 10 --wipe-every-s 1 --seconds 12`, a debug
build at high priority on a busy machine). Without that priority the same build was short of CPU, and gave 37.

## A working set of 8,192 pages

An old machine's 74 reads did not fit the 64 that one caller could have in flight, so its wake took 1.78 rounds on average in
the counting test. With 128 it takes one. In the benchmark the median is 4.0 to 4.4 reads when quiet, and 7.1 in a run that was
short of CPU. What is left is some 50 MiB to move and hash. An earlier 5.5 is not comparable: that run wiped the cache twice a second.

## Cliff 1: a working set that jumps

With half of the set moving to random pages, each run that jumped cost a read, and often one more for
its leaf of the map. That was 28 reads for a 64 MiB machine. And it never got better: the host only
ever had the pages that had been asked for, so none of 75 wakes was warm.

The first table says when whole packs win: they cost about four rounds. So the host does both. Each
miss earns some bytes, and once the earnings cover the map or all the live data, that is fetched in the
background (`prefetch/background.rs`). At first a miss earned 32 MiB and the first one nothing. Now the first earns 2 MiB,
which is the map, and each earns 64 from then on. A space of 4 MiB is simply read whole.

| cold p50, p99 in reads | no gleaning | at first | now |
| --- | --- | --- | --- |
| 4 MiB of data | 15.9, 26.3 | 6.0, 10.9 | 2.0 to 2.9, 3.6 to 5.8 |
| 64 MiB of data | 27.8, 42.2 | 11.7, 17.6 | 7.9 to 8.9, 11.2 to 14.5 |

The first two columns are single busy runs, and the last is four quiet ones, of 20 to 30 wakes for 64 MiB.

**The 64 MiB row still misses.** By estimate it is two reads for the working set, two for the first miss, and four to move 64 MiB.
Only a machine's history could start that sooner, and these machines have none at their first cold wake.
It also writes 3.1 times what it changes, which I did not reduce.

The price is bytes: the 64 MiB machines read over 40 MiB for each wake, not 2.6. It is bounded. Nothing over
160 MiB is gleaned, so a larger machine gets only its map, and still pays one read for each jump. The
reads are of the lowest class. When gleaning has to evict, a host does at most 80 MiB a second of it.

## Cliff 2: a cache a third the size of the data

Under Zipf, a third of the data should keep most wakes warm. In the benchmark it kept 0 of 914. One
missing chunk makes a wake cold, and the cache lost a few chunks of every machine. In a test with
150 machines (`cargo test -p roost-chunks a_third -- --nocapture`), step by step:

| | warm |
| --- | --- |
| at first | 22% |
| a commit counts the margins of the working set as used | 39% |
| new chunks get as many turns of the clock as old ones | 36% |
| a commit fetches the few margins that are missing | 59% |
| every use gives the same turns, 3 | 68% |
| the same with 7 | 71% |
| **the least recently used go, by a stamp on each slot** | 72% |

My first guess was the third row, and by itself it did nothing. The real fault was the margins. They
came in with every cold wake, were never read, and so were the first to go.

The clock with equal turns failed an older test. When all slots have the same count, one eviction
winds them all down to zero, and the order is lost. Stamps cost 4 bytes a slot.

In the benchmark 38% were then warm. That is less than in the test, probably because the most popular
machines are awake most of the time, so that wakes are spread more evenly than Zipf.

**Then it collapsed.** At 10× on the busy machine, the median wake took 14 s and made 100 reads. A
wake's reads came in on trial, and chunks on trial have a tenth of the cache. At that rate a tenth
lasts 150 ms. A wake that took longer lost its first reads and made them again, which slowed the others.

Now a wake's reads are kept like any used chunk, and cold wakes take turns, in the order that they
came, with at most 32 MiB on the way (at first, a quarter of the cache). In a test, a herd of 300 makes 324 reads where it
made 694. The price is that dead chunks in those reads stay longer: 64% of wakes are warm in the test,
and 33% in the benchmark. With the whole fleet held to two cores at 10×, one run each, the median cold
wake fell from 2.5 s to 1.0 s and its reads from 14.6 to 6.9. That is still overload.

The collapsed run also reported 17 wrong answers, with no change of epoch. Requests had waited inside
guests for up to 28 s. The benchmark assumes that a request answered with 502 acts within 10 s or never,
and one finding shows more requests acting than it allowed for. That would explain the digests, but it
is not proven, and no later run had a wrong answer of this kind.

## Cliff 3: a killed host

Its own machines were within the target from the start: p99 2.8 to 3.5 s. So I did not overlap the
takeover's calls with the lease's term. A head, with the fewest calls possible, gained 0.1 s.

The trouble was everyone else. Requests for the dead host are held for a term, and all went on in the
instant that its lease ended. With 3 hosts, the p99 of the *other* machines' wakes rose from 4 ms to over 400.

Now the backlog goes on in the order that it came, 4 ms apart, within half a term (`backlog.rs`). The
request that has waited longest waits no more, so the dead host's p99 does not move. Long reads are
also hashed and cached off the serving threads. Quiet, 8 hosts at 10×, in ms:

| | before, `128dc90` | after, `2bd0c7e` |
| --- | --- | --- |
| the dead host's machines, p50 | 1,589, 1,185, 1,259 | 1,828, 1,613, 1,503 |
| the same, p99 | 3,493, 2,792, 2,794 | 2,832, 2,837, 2,804 |
| warm wakes in the whole run, p99 by `Server-Timing` | 225, 5.2, 10.8 | 4.5, 4.5, 3.9 |
| others' wakes at the client, p99 before the kill | 4.6, 3.7, 4.1 | 3.6, 4.0, 4.1 |
| the same after it | 332, 27.7, 57.5 | 41.2, 41.3, 5.8 |

Other work landed between the two commits, and the first run lost some CPU to its hypervisor.

Inside the hosts the stall is gone. At the client it is not, so what is left lies before a host starts
its clock. Each held request opens a connection, and the kernel stalls a threaded process whenever its
table of descriptors doubles: a small program measured 22 ms at each of 256, 512, 1,024 and 2,048. Hosts
and the generator have since grown their tables at the start. This row has not been timed again with that.

## A bug that the runs found

On the busy machine, 40 guests that each had 64 MiB to save went to sleep together. Copying took longer
than the 4.6 s allowed, so the host took them for hung, and they went back to saved state with no fault
at all. It happened in 4 of 4 runs of the first version and 1 of 4 of a later one. A capture that is
still copying pages now gets more time.

To check, the whole fleet was given a ninth of one core. Before the fix, 15 of 24 machines went back.
After it none was taken for hung, in three runs, but none of those runs finished either. With all that
data to upload, the host could not renew its lease, and refused the suspends as retryable for two minutes.
Uploads timed out and were sent again faster than such a bucket could take them. Large ones now
take turns ([mass-recovery.md](mass-recovery.md)).

## What went wrong in measuring

- Four fleets at 10× on the busy machine gave waits of seconds, and said nothing about the variants.
- Ageing 3,600 machines by 20 wakes took longer than the time allowed for the run. So the comparisons
  above are of young machines, which have fewer packs than old ones.

## Still open

- With a cache a third of the data, 32% of wakes are warm. Dead chunks that a wake has read could be put on trial once its map is known.
- The CPU of a commit and of the S3 client was not profiled. A cold wake costs a host 13 ms in all.
