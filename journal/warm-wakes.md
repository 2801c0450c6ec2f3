# Warm wakes

The number that matters is the p99 wait of a request that wakes a machine. The targets, on 8 hosts at
10× load, are 2 floors at the median and 5 at p99, and 3 floors of CPU.

Waits are from a quiet virtual machine with 32 AMD EPYC cores, with the fleet's files in memory:
`roost bench --load 10 --seconds 8 --scratch /dev/shm`. Profiles are from a shared 32-core Intel machine
that was busy. The final figures are in [docs/performance.md](../docs/performance.md).

## Where the time went

The first version, in ms. The floor was 1.5 to 1.8.

| | p50 | p99 | starting the guest, p50 | in the guest, p50 (p90) | CPU, host + guests |
| --- | --- | --- | --- | --- | --- |
| as it was, two serving threads | 5.26, 5.07 | 14.18, 10.40 | 3.30, 3.09 | 0.71 (3.15) | 8.8 + 2.7 |
| one thread | 8.05 | 48.70 | 3.80 | 1.43 (6.33) | 7.3 + 2.7 |
| four threads | 4.98 | 9.51 | 3.10 | 0.71 (3.15) | 9.5 + 2.7 |

That said three things.

- The start took twice what the driver's own benchmark had shown. That benchmark wakes one machine again and
  again, so all its pages are in the processor's cache. In a fleet none is.
- More than one wake in ten spent 3 ms in the guest. Those were page faults.
- A start held a serving thread for all of its 3 ms, and every other request queued behind it.

## The steps

Five changes went in together. Then each that had a switch was taken out alone, one run each, at `cc4e0a4`. The
floor was 1.3 to 1.5. Two runs of one variant differed by 0.06 at p50 and 0.7 at p99, so trust the medians.

| | p50 | p99 | starting the guest, p50 | CPU, host + guests |
| --- | --- | --- | --- | --- |
| all five | 2.53, 2.47 | 5.07, 4.39 | 1.25, 1.19 | 7.5 + 2.5 |
| without spare guests | 3.07 | 5.03 | 1.88 | 7.3 + 2.4 |
| the working set on one thread | 3.18 | 5.34 | 2.05 | 6.9 + 2.4 |
| the working set on two threads, not four | 2.81 | 4.80 | 1.54 | 7.4 + 2.5 |
| commits on the serving threads | 2.49 | 4.42 | 1.19 | 7.4 + 2.6 |
| all five, and four serving threads | 2.58 | 4.59 | 1.20 | 8.2 + 2.5 |

**No faults at the second wake.** The pages beside each run are brought in ahead only once a set has been seen to
drift. It was seen by paying for it: 13 faults, at a machine's second wake. Most machines are seldom woken, so
in any run many wakes are second ones, and they made the p99. A new set is now presumed to drift for two wakes.
The p90 in the guest fell from 3.15 to 1.01. It is a change of five lines.

**The working set on several threads.** It is cut into pieces of 32 pages, and each is read and hashed while it is in
one core's cache. The serving thread does pieces too, and lets other requests in between them. Helpers only
make it finish sooner: nobody waits for one to start. This saves 0.7 ms, and costs 0.6 ms of CPU.

**mimalloc.** `malloc` and `free` were about 6% of the profile. Its huge pages are turned off, since each guest is
a fork. It had no switch, and was not measured alone.

**Commits on a thread of their own.** I expected much from this, and at 10× it gave nothing. It was kept for heavier loads.
One host at 60×, one run each, at `690bf7d`:

| | p50 | p99 | p99 of other requests | host's CPU |
| --- | --- | --- | --- | --- |
| commits on the two serving threads | 2.08 | 5.49 | 2.66 | 4.4 |
| **on a third thread** | 2.02 | 4.33 | 1.84 | 4.8 |
| four serving threads and two for commits | 1.90 | 3.50 | 1.21 | 5.3 |

Captures stay on the serving threads. They are about 0.3 ms each by the profile, and a hand-off has its own price.

Two more settings were tried on 2 hosts at 10×, against 2.02 at p50 and 4.56 at p99. One serving thread saved 0.7 ms of CPU
and gave 2.31 and 5.10. Six threads for the working set gave 2.00 and 3.43: the same median, and a p99 within the noise.

## Guests on demand, or ahead of need

On demand is the tag `baseline`, and still `--spare-guests 0`, since a herd has to fall back on it. The guess had been
that spares would save 0.2 ms at most ([starting-guests.md](starting-guests.md)). They save 0.55 at the median. Part of
that is because the fork no longer hides behind a slow read. A spare also serves one request to itself, on
memory of its own, so that its code and heap are faulted in before anyone waits. It still runs one machine, once.

A host keeps four. A taken one is replaced 3 ms later, when its wake is over. The price is four processes, 16
descriptors and 0.15 ms of CPU a wake.

One bug: the taker asked for a replacement and then took its spare. If it lost the processor for 3 ms between the
two, the shelf looked full and stayed one short. The test hung in 32 of 40 runs at once on a busy machine. I blamed the
test first, then dead spares. Neither was the cause.

## Paging by userfaultfd, or by mapping files

To map the cache's own file would copy nothing. It was not built, because it cannot be right: the file may be
damaged, or a slot used again, after the check and while the guest runs. To keep sleeping machines' checked pages in memory
was ruled out too. That is 1.3 GB for 1,000 slots, and hardly asleep.

What was built maps a file in memory that has no name. The host reads the working set from the cache straight into it and
hashes it there. Meanwhile the guest maps each run in its place, privately, from a read-only descriptor. The file serves a
later wake afterwards. So there is one copy and not two, and no page is allocated or freed.

Both ways are in `cc4e0a4`; `TUNE_MAP=1` chooses mapping. The loser left in `bd7aa9c`.

| | p50 | p99 | starting the guest, p50 | CPU, host + guests | host's memory, MiB |
| --- | --- | --- | --- | --- | --- |
| userfaultfd | 2.53, 2.47 | 5.07, 4.39 | 1.25, 1.19 | 10.0, 10.0 | 77, 78 |
| **mapping** | 2.22, 2.27 | 3.79, 3.83 | 0.94, 0.95 | 9.2, 9.6 | 155, 159 |
| mapping, on one thread | 2.53 | 4.64 | 1.33 | 9.1 | 159 |

I had expected the guest's 32 calls of `mmap` to eat the gain. They run beside the host's reads, and cost the wake nothing.

The memory was running guests' pages, counted a second time. The host now drops them from its page tables 3 ms after
the wake. Idle files are not counted in its resident size either. They hold 128 MiB at most, and go down to 8 within 10 s
of their last use.

Mapping does not win everywhere. It pays for each run, and it gains only when a file is there to be used again. One run each:

| p50 (p99) | userfaultfd, `cc4e0a4` | mapping, `690bf7d` |
| --- | --- | --- |
| 256 pages, no two of them neighbours | 4.11 (9.23) | 5.16 (10.39) |
| 8,192 pages in runs of 8 | 22.3 (42.8) | 27.7 (63.9) |

It was kept because the reference load decides, and neither loss is a cliff. To choose between the two at each wake would get
the best of both, for a second path to keep right. My first pool of files was smaller than one large set, so every such wake
allocated and freed 42 MiB.

The userfaultfd stays for pages outside the working set, and for tracking writes.

## Smaller things

- The warm path no longer asks the cache whether it has the working set and then reads it. It reads, and fetches
  after a miss. That is one search of the page map fewer.
- tokio watches a socket for writing as well as reading. So each time that a guest read a request, the kernel woke a
  thread of the host to say that there was room. That alone was 4% of the guests' CPU. The host's end is now watched for
  writing only while it is full.

These two were not measured apart.

## The table of descriptors

Some runs had a slowest wake of over 30 ms, at a load that the host carried with ease. When a process's table of descriptors is
full the kernel doubles it, and in a process with threads it first waits until no core can be reading the old one. A ten-line C
program stalled for 23 to 28 ms at each of 256, 512, 1,024, 2,048 and 4,096 descriptors. A herd crosses several of those at once. The
host now grows its table before it has threads. So does the load generator, whose stalls had counted as the fleet's. With both
changes a herd of 1,000 went from 422 ms at p50 and 839 at p99 to 206 and 396, one run each.

## CPU: missed

The target is 3 floors, about 4.2 ms, for a wake, its sleep and nine other requests. It is 10.8, and the first version's was 10.4 to 11.2 in
the same hour. On another such machine `cc4e0a4` with mapping had cost 9.2 and 9.6; I did not find out whether the machine or the later
changes made that difference. What mapping and the allocator saved, helpers and spares seem to have spent. A profile of two hosts and their
guests, taken before the working set was mapped, in percent of 9.0 ms:

| | |
| --- | --- |
| HTTP in the hosts, for ten requests | 23 |
| the working set: reading 7, hashing 4, installing 10 | 22 |
| guests and the zygote, without their exits | 16 |
| the commit and its upload | 9 |
| sleeping and waking threads, in `epoll_wait` | 7 |
| capturing and killing | 5 |

Mapping has since removed most of the 10. Of the guests' own 2.8 ms, a fifth is the exit, an eighth the fork, an eighth getting
ready, and a ninth mapping the runs. With a working set of only 16 pages, on one host, the total was still 5.2 ms. So no work on
paging can reach the target. It is ten requests that each wake three or four idle cores of a virtual machine, and a process's
birth and death. At 60× the cores are awake more often, and one host spends 7.6 ms.

Not tried: fat LTO, a static link, and a small zygote of its own. By the profile the last is worth 0.5 ms at most.

## What Linux guests get

Nothing here looks at what the probe does: the policy sees page numbers only. But spares and mapped files belong to the probe's
driver. A Linux guest gets the allocator, the thread for commits and the table of descriptors, and its wait is mostly QEMU's.
