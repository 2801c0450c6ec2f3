# Warm wakes

The number that matters is the p99 wait of a request that wakes a machine. The targets, on 8 hosts at
10× load, are 2 floors at the median and 5 at p99, and 3 floors of CPU.

Waits are from a quiet virtual machine with 32 AMD EPYC cores, with the fleet's files in memory:
`roost bench --load 10 --seconds 8 --scratch /dev/shm`. Profiles are from a shared 32-core Intel machine
that was busy. The final figures are in [journal/runs/performance.md](../runs/performance.md).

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

**The working set on several threads.** It is cut into pieces of 32 pages ([now 16](#what-the-slowest-wakes-wait-for)), and each is read and hashed while it is in
one core's cache. The serving thread does pieces too, and lets other requests in between them. Helpers only
make it finish sooner: nobody waits for one to start. This saves 0.7 ms, and costs 0.6 ms of CPU.

**mimalloc.** `malloc` and `free` were about 6% of the profile. Its huge pages are turned off, since each guest is
a fork. It had no switch, and was not measured alone. It has since given way to jemalloc, for [memory](memory.md#the-allocator).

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

On demand is `ea8e327`, and still `--spare-guests 0`, since a herd has to fall back on it. The guess had been
that spares would save 0.2 ms at most ([starting-guests.md](starting-guests.md)). They save 0.55 at the median. Part of
that is because the fork no longer hides behind a slow read. A spare also serves one request to itself, on
memory of its own, so that its code and heap are faulted in before anyone waits. It still runs one machine, once.

A host keeps eight. They are replaced together when half have gone, or after 250 ms, because a second fork finds the threads
awake and the caches warm. That took the zygote's share of a wake from 0.32 ms to 0.23. The price is eight processes and 32
descriptors.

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

The memory was running guests' pages, counted a second time. The host now drops them from its page tables after
the wake. Idle files are not counted in its resident size either. They hold 128 MiB at most, and go down to 8 within 10 s
of their last use.

Mapping does not win everywhere. It pays for each run, and it gains only when a file is there to be used again. One run each:

| p50 (p99) | userfaultfd, `cc4e0a4` | mapping, `690bf7d` |
| --- | --- | --- |
| 256 pages, no two of them neighbours | 4.11 (9.23) | 5.16 (10.39) |
| 8,192 pages in runs of 8 | 22.3 (42.8) | 27.7 (63.9) |

It was kept because the reference load decides, and neither loss is a cliff. To choose between the two at each wake would get
the best of both, for a second path to keep right. Both rows have [improved since](#the-rows-nearest-a-cliff). My first pool of files was smaller than one large set, so every such wake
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

## What the slowest wakes wait for

After those steps p99 stayed at 4.0 ms, whatever we did to the median. So a scratch build stamped each wake in the generator, the
host and the guest. One run of 8 hosts at 10×, in µs:

| | the middle tenth | from p98 to p99.8 |
| --- | --- | --- |
| from being due to the owner's driver | 389 | 908 |
| taking a spare, and telling it its machine | 63 | 111 |
| reading and hashing the working set | 761 | 1,089 |
| handing the request to the guest | 297 | 451 |
| in the guest | 382 | 583 |
| back to the client | 381 | 996 |
| in all | 2,272 | 4,137 |

No one step is to blame. In a slow wake one or two steps, and any of them, take a millisecond more. None of those wakes had a
page fault, or lacked a spare. `perf record -e sched:sched_wakeup -e sched:sched_switch` showed what they wait for: a core.
Four cores in five were idle, and yet 58% of woken threads were put on a busy one, where they waited 104 µs on average and not 8. Most long waits were
a host's thread behind another host thread, or behind a spare that was being born. This virtual machine's kernel is not a
stock one, and its command line has `sched_vcpu_pack=15`. We take it that it packs threads on purpose. Another kernel may
have less of this tail, and gain less from what follows.

Runs differ by as much as the gains that were left to find. So the scratch build changed its variant every second, in random order,
within one run of 84 to 99 s. Each variant got some 3,500 to 5,600 wakes. There were three such runs; this is each variant against its own run's plain seconds.

| | p50 | p99 |
| --- | --- | --- |
| plain, in the three runs, ms | 2.31, 2.29, 2.18 | 4.27, 4.30, 4.09 |
| the guest polls for its first request | −2% | −3% |
| the host polls for the guest's answer | −2% | +2% |
| captures and exits on a thread of their own | 0 | 0 |
| frames filled by `pwrite`, with no mapping in the host | +3% | +5% |
| one helper; none | +7%; +34% | +8%; +27% |
| slices of 100 µs for the host; for guests; for both | +4%; +2%; +2% | +5%; +7%; +1% |
| each serving thread held to a core | +1% | +4% |
| commits under `SCHED_IDLE` | −4% | −4% |
| the same for births and deaths too; or slices of 50 ms for all three | +4%; −1% | +4%; +2% |
| pieces of 16 pages, and so six helpers | −3% | +1% |
| guests under `SCHED_BATCH` | 0 | −3% |
| **helpers under `SCHED_BATCH`** | −8% | −7% |
| all the host's serving threads and guests likewise | −12%, −13% | −12%, −7% |
| the same, with pieces of 16 pages | −17% | −10% |

I had expected the gain to come from letting urgent threads jump the queue. It came from stopping them. A woken thread
under `SCHED_BATCH` does not take a core from whoever has it. The reading fell from 770 µs to 650, and I infer that a helper
used to take its caller's core before the caller had woken the other helpers. That would also be why more helpers had never paid.

The last two rows are the best, and were not kept. With a busy loop on every core, one host's p99 went from 25 ms to 79. It was 77 with
only helpers and guests changed, and 31 with only helpers, which nobody waits for until they have begun. A real host's cores
are busy with guests. So the change is for helpers alone, with the smaller pieces. In turn with the build before:

| | p50 | p99 | CPU |
| --- | --- | --- | --- |
| `68cc300` | 2.15, 2.14, 2.23 | 3.94, 3.98, 4.08 | 8.5, 8.4, 8.6 |
| **`8bd62e3`** | 1.81, 1.94, 1.86 | 3.36, 3.64, 3.43 | 8.4, 9.1, 8.6 |

None of the variants moved the CPU by more than 8%, either way.

## CPU: missed

The target is 3 floors, about 4.5 ms, for a wake, its sleep and nine other requests. After the steps above it was no lower than the
first version's: what mapping and the allocator saved, helpers and spares had spent. A second effort took off a seventh. It is still
6 to 7 floors.

These runs were on the quiet machine, with `--hosts 4 --machines 900 --load 20 --seconds 5`, which is 10× for each host. The first two rows
ran in turn, and the last on another such machine. The floors were 1.45 to 1.9. The [new path for requests](hops.md) is in the last two as well.

| | p50 | p99 | starting the guest, p50 | CPU, hosts | CPU, guests |
| --- | --- | --- | --- | --- | --- |
| before, `56ce428` | 2.63, 2.48, 2.41 | 4.70, 4.18, 4.16 | 1.10, 1.07, 1.03 | 7.3, 7.4, 7.1 | 3.3, 3.0, 3.0 |
| with frames in huge pages, `d85ec3f` | 2.09, 2.15, 2.06 | 3.93, 3.87, 3.75 | 0.71, 0.71, 0.69 | 6.3, 6.1, 5.8 | 2.4, 2.4, 2.3 |
| **without, `9fc11ba`** | 2.32, 2.29, 2.24 | 4.35, 4.15, 3.94 | 0.75, 0.73, 0.74 | 6.3, 6.3, 6.2 | 2.6, 2.5, 2.4 |

So the median fell, and p99 is within the noise of where it was. The floor's own p99 is 2.0 to 2.8.

### The profile

`perf record -a -g -e cpu-clock` on the shared machine, with two hosts at 10×, in µs for each wake. Two profiles of one build differed
by 7%. The second has huge pages, which take some 200 from its second row.

| | `56ce428` | `b0f0ac5` |
| --- | --- | --- |
| the hosts' serving threads and helpers | 5,450 | 4,280 |
| … of which system calls on the frames' page tables | 420 | 180 |
| … reading the cache | 530 | 520 |
| … hashing | 240 | 250 |
| the commit and its upload | 740 | 560 |
| guests, from birth to exit | 2,230 | 1,570 |
| the zygote | 320 | 130 |
| all samples | 8,740 | 6,550 |
| what the kernel charged them | 10,430 | 7,960 |

Nothing is large. The two hottest places in both are where the kernel wakes another core and where it switches threads: 1,360 µs in the first.
The serving threads go to sleep some 41 times for each wake, and a request through two hosts wakes five threads whatever we do. I take the gap
between the last two rows to be those wake-ups too, but did not prove it. Leases, gossip and other standing tasks were about 40 µs.

To see what sleeping costs, I held each host and its guests to one core. CPU fell from 9.5 ms to 6.8, and p50 rose from 1.8 to 7.7. Likewise one busy host,
whose cores seldom sleep, spends 5.9 to 6.1 ms at 120×, though with no second hop. Neither reaches the target.

### What was kept

**A small program for guests.** It saves 0.5 ms, and no wait: see [starting-guests.md](starting-guests.md).

**Page tables, while nobody waits.** To enter a file of frames in the host's page tables took 0.3 ms of the wake, a third of it spinning on
one lock. Now a helper that has run out of pieces enters the *next* wake's file, and drops those of earlier wakes. It is awake anyway,
so a timer went too. To read into a small buffer and `pwrite` the frames would need no mapping at all. In a small C program that cost 960 µs
a set, against 880 to 1,050, and so it was not built.

**The cache's index under a shared lock.** The four threads of one wake put each other to sleep on it. The profile showed that only as 30 µs of
wake-ups; the cost was the sleeper's time. This went in together with the small program, and the start fell from about 0.95 ms to 0.71.
The small program alone had not changed it.

**Fewer searches in a commit.** It looked up each hot page in two maps, five times over, and sorted all their hashes twice. Preparing one fell
from 0.47 ms to 0.30.

### What was not

Three runs each on the quiet machine, in turn, before the small program and the shared lock:

| | p50 | p99 | CPU, hosts | CPU, guests |
| --- | --- | --- | --- | --- |
| **two serving threads** | 2.17, 2.31, 2.28 | 3.95, 4.19, 4.03 | 5.9, 6.1, 6.2 | 2.8, 2.8, 2.9 |
| one, and a thread for commits | 2.21, 2.57, 2.37 | 4.47, 5.35, 4.50 | 5.1, 5.6, 5.4 | 2.8, 3.0, 3.0 |
| one, and asking for the host's code in huge pages | 2.23, 2.44, 2.35 | 4.72, 5.64, 5.31 | 5.1, 5.5, 5.3 | 2.8, 3.0, 2.9 |
| one, with two helpers and not three | 2.44, 2.35, 2.34 | 5.06, 4.87, 4.61 | 5.4, 5.2, 5.2 | 3.0, 2.9, 2.8 |
| one, with the small program | 2.31, 2.32, 2.29 | 4.53, 4.59, 4.78 | 5.3, 5.3, 5.2 | 2.3, 2.4, 2.3 |

**One serving thread** sleeps 24 times a wake and not 41, and saves 0.7 ms. It adds at least 0.5 ms to p99, and p99 decides.

**Fat LTO with one code generation unit** gave 8.16, 8.26 and 7.93 ms on the shared machine, against 8.16, 8.01 and 8.22. It took 14 minutes
of CPU to build, most of that on one core.

**Frames in huge pages** came in `f09e297` and left in `9fc11ba`. `MADV_COLLAPSE` works on a file in memory whatever the system's settings. It made
entering and dropping a file nearly free, and gave the best figures above. But one host had a p99 of 70 ms at 80×, and 229 at 160× with four threads.
Samples of blocked threads showed why it could: the call waits for work on every core while it holds the process's lock on its mappings, and the serving
threads' `mmap` and `madvise` wait behind it. Without it those two loads gave 3.8 and 11.3, one run each. To do it from another process would avoid that, and was
not tried.

The S3 client costs 0.1 ms a sleep, and does not hash the payload. Pages were already hashed sixteen at a time. Neither was touched, except that up to
eight pages now take half a row.

## The rows nearest a cliff

One run each on the quiet machine, p50 (p99). "Before" is from earlier builds, with two hosts for the first two rows; "now" has one.

| | before | now | CPU, before and now |
| --- | --- | --- | --- |
| 256 pages, no two of them neighbours (`d85ec3f`) | 5.16 (10.39) | 3.48 (6.17) | 13.4, 11.8 |
| half the set jumps at random | 6.77 (12.17) | 4.48 (8.62) | 14.1, 10.1 |
| 8,192 pages | 27.7 (63.9) | 25.2 (52.7) | 126, 88 |

I had blamed mapping for the single pages. Much of it was the policy. Neighbours were brought in if one in 16 got used, and here one in 40 does, so each
wake paid for a dozen faults. But a fault costs about 190 µs and a staged page 3.5, so the rule is now one in 64.

Pages chosen at random must fault, 16 times a wake here. Once two faults have come within 200 µs, the host's thread polls for the next and does not sleep.
It serves other requests meanwhile.

With 8,192 pages, eight threads worked side by side in one page table, and spent 22 ms of 107 spinning on its lock. They now take pieces from different
tables. Half of the remaining wait is inside the guest.

## The load that one host holds

One host with 1,000 machines, for 4 s, at `9fc11ba`; p50 and p99. No request was refused.

| load | wakes a second | two serving threads | four |
| --- | --- | --- | --- |
| 80× | 600 | 1.75, 3.82 | |
| 100× | 750 | 1.99, 24.70 | |
| 120× | 900 | 1.83, 4.89; 2.08, 8.91 | |
| 140× | 1,050 | 7.83, 631 | |
| 160× | 1,200 | | 1.99, 11.30 |
| 200× | 1,275, of 1,500 asked for | | 1.72, 63.15 |

So the knee is between 120× and 140×, where 120× used to collapse. More threads move it. While the 100× run and the first runs at 120× and 160× were made, the
hypervisor withheld 7 CPU-seconds.

A later build, `876dec5`, did not hold 120× in its one run of 6 s: p50 was 5.15 and p99 685. That was no regression. The same code,
with the stamps above, held it in four runs of four: p99 11.6, 5.7, 9.1 and 7.0 ms. The load is near the knee, and the likely cause of the
bad run is [memory that had never been touched](overload.md#why-herds-varied). That was not proven: the first of those four had such memory too.

## What Linux guests get

Nothing here looks at what the probe does: the policy sees page numbers only. But spares and mapped files belong to the probe's
driver. A Linux guest gets the allocator, the cheaper commit and its thread, the shared index and the table of descriptors, and its wait is mostly QEMU's.

## Probes became 4 to 6% dearer, and a way to win it back

After the restructuring, probes' wakes cost 2% less CPU than on `ebe6d54`. By `50f4001` they cost 6%
more, in each of three runs in turn. A profile has the liveness thread at 1.6%, and the rest spread
thinly over the host's own code, which had gained receipts, the paused tier and the dating of arrivals.
The kernel's share had not changed.

We tried a release build with `lto = "fat"` and one unit of code generation. Three fleets of three
hosts ran side by side, three times:

| | CPU for a wake, ms | Warm p50, ms | Warm p99, ms |
| --- | --- | --- | --- |
| `ebe6d54` | 9.68, 9.23, 10.36 | 1.51, 1.41, 1.58 | 2.59, 2.77, 2.79 |
| **`8146fde`** | 10.09, 9.81, 10.73 | 1.53, 1.46, 1.62 | 2.51, 2.65, 3.24 |
| with whole-program optimization | 9.60, 9.60, 10.29 | 1.48, 1.40, 1.57 | 2.57, 2.41, 2.59 |

That wins it back, but the build took 9 minutes on a busy computer where the usual one takes 3. Nobody
notices 0.04 ms, and everybody waits for the first build, so we left it out. Whoever wants it can set
`CARGO_PROFILE_RELEASE_LTO=fat` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.
