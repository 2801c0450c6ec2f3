# Performance

*This page was once the project's page of figures, and is kept as it was. [The benchmarks](../../docs/benchmarks.md) have the latest figures.*

These figures are of `29a281d`, on virtual machines with 32 AMD EPYC cores that ran nothing else. Those marked † are of
earlier builds. Two fixes to leases came later, and [the main rows were taken again](#the-last-build). Every answer was checked. None was wrong, and no living host lost its lease.

Warm waits are given in *floors*: the median time, in the same run, to start a trivial process, copy 256 pages into it
and get one reply. That was 1.3 to 2.2 ms. Cold waits are given in the run's median bucket reads, about 26 ms. A bucket
write is about 51. [The journal](../decisions/measuring.md) tells how all this is measured.

## The targets

Each name in the second column is a row of `scripts/wakes ROW`. The fleet is 8 hosts at 10× load, 6,000 requests a
second, unless the row says otherwise. A list of figures has one for each run.

| | row | target | result | |
| --- | --- | --- | --- | --- |
| warm wake, p50 | `10x` | 2 floors | 1.44, 1.36, 1.23 | met, but [not on a starved machine](#against-the-first-version) |
| warm wake, p99 | `10x` | 5 floors | 2.66, 2.62, 2.25 | likewise |
| cold wake, p50 | `cold-wiped-each-second` | 4 reads | 1.8, 1.8, 1.8 | met |
| cold wake, p99 | `cold-wiped-each-second` | 10 reads | 4.7, 5.6, 5.2 | met |
| 4 GiB holding 1 GiB, over 64 MiB (2 hosts) | `4-gib`, `64-mib` | 1.5× | p50 1.04, p99 0.80; CPU with the sleep 1.04 † | met; the sleep was not timed by itself |
| the 10,000th warm wake over the 10th (2 hosts) | `10000th-wake`, `10th-wake` | 1.2× | p50 0.98, p99 **1.30** †, on another computer; 1.16 † | p50 met; p99 **missed** in one, of only 150 wakes |
| the same, cold (1 host) | `cold-10000th-wake`, `cold-10th-wake` | 1.2× | p50 1.04, p99 **1.32** †, on a busy computer; 0.9 † | p50 met; p99 **missed** in one, of only 120 wakes |
| through two hosts, p50 over nginx's | [below](#through-two-hosts) | 1.25× | 1.12, 1.11, 1.21 | met |
| the same, requests for each CPU second | | 0.8× | 1.03, 1.16, 1.04 | met |
| volume write, p50 | `10x` | 1.3 writes | 1.07, 0.89, 1.04 | met, but [not in every row](#volume-writes) |
| bucket reads that a warm wake waits for | `10x` | none | 0, 0, 0 | met |
| bucket writes for each sleep | `10x` | 1.2 | 1.00, 1.00, 1.00 | met |
| bytes written over bytes changed | `10x` | 2.5× | 1.11, 1.10, 1.10; after 10,000 wakes 2.11 † | met |
| CPU for a wake, its sleep and nine requests | `10x` | 3 floors | **6.7, 6.3, 5.8** | **missed**: see [the profile](../decisions/warm-wakes.md#cpu-missed) |
| a dead host's machines, p99 | `crash`, `family`, `silence` | 4 s | 0.39 to 3.26 s | met |
| the others' wakes, p99 after over before | the same | 1.5× | 0.78 to 1.35 | met |
| twice too much load: share of the best throughput | [below](#overload) | 80% | 92%, 90%, 85% | met |

![Each run's waits, from p50 to p99](wakes.svg)

[wakes.tsv](wakes.tsv) has every run of `scripts/wakes` on this build, and `scripts/wakes --plot` draws it. The runs were short, with
the fleet's files in memory: `ROOST_SCRATCH=/dev/shm`, `ROOST_WARM_UP_S=2`, and `ROOST_SECONDS` of 8 for `10x`,
12 for a death, 4 for the herd and 6 for the rest. `scripts/touch-memory` came first: [it matters](../decisions/overload.md#why-herds-varied).

## The last build

`252fbfb`, whose warm wakes were timed in turn with `68cc300`. Times are in ms. No answer was wrong.

| | `68cc300` | `252fbfb` |
| --- | --- | --- |
| the floor | 1.71, 1.65, 1.64 | 1.64, 1.55, 1.78 |
| warm wake, p50 | 2.28, 2.21, 2.33 | 2.03, 1.99, 2.04 |
| warm wake, p99 | 4.20, 4.02, 4.29 | 3.75, 3.66, 3.78 |
| CPU for a wake, its sleep and nine requests | 8.93, 8.63, 9.13 | 9.51, 9.39, 9.66 |
| cold wake, p50 and p99 | | 47, 47, 47 and 132, 131, 135 |
| a crashed host's machines, p99 | | 376, 613, 466 |
| a silent host's machines, p99 | | 3,236, 3,239, 3,179 |
| the others' wakes meanwhile, p99 after over before | | 1.06 to 1.24 |

So the wait fell by a tenth, and **the CPU rose by 7%.** We did not separate the smaller pieces of a wake's threads from the change of allocator.

## Against the first version

In turn: `scripts/wakes --binary BASELINE_BUILD 10x`, then `scripts/wakes 10x`. Times are in ms. *Withheld* is the CPU-seconds for which
the hypervisor kept the machine's cores waiting, in that run and, for this build, in the herd's run that followed it.

| | floor | p50 | p99 | slowest | CPU for each wake | withheld |
| --- | --- | --- | --- | --- | --- | --- |
| `ea8e327` | 1.59, 1.53, 1.81 | 4.46, 4.53, 5.29 | 8.69, 9.07, 11.84 | 47, 49, 55 | 10.1, 10.0, 11.3 | 1, 1, 11 |
| now | 1.37, 1.57, 1.73 | 1.97, 2.13, 2.13 | 3.65, 4.12, 3.90 | 9, 7, 7 | 9.1, 9.9, 10.0 | 3, 8, 13 |
| `ea8e327`, starved | 1.34, 1.51, 1.98 | 4.98, 5.43, 7.14 | 10.2, 20.6, 33.3 | 56, 56, 61 | 11.0, 11.6, 13.8 | 4, 14, 163 |
| now, starved | 1.38, 1.90, 2.12 | 2.02, 2.51, **6.27** | 3.91, 7.43, **95.3** | 6, 14, 176 | 9.4, 11.5, 14.8 | 3, 164, 223 |

The wait is less than half, and the CPU is 1 to 12% less. [The journal](../decisions/warm-wakes.md) tells each step.

The starved runs were made first. That machine lost more and more of its cores as they went, so we made the others on a new one. Its last
run **missed both targets**, and was worse than the `ea8e327` run before it.

Machines differ by about as much as the [last step](../decisions/warm-wakes.md#what-the-slowest-wakes-wait-for) gained. In turn on one machine, that took
p99 from 3.94, 3.98 and 4.08 † to 3.36, 3.64 and 3.43 †, for CPU of 8.4 to 9.1 †. The CPU above is higher. The allocator has changed
[since](../decisions/memory.md), and we have not told its share from the machine's.

Likewise `cold-wiped-each-second`. The tail is a quarter shorter, for 10 to 19% more CPU:

| | a read | p50 | p99 | slowest | CPU for each wake |
| --- | --- | --- | --- | --- | --- |
| `ea8e327` | 27.1, 26.9, 26.3 | 52, 51, 52 | 186, 172, 206 | 543, 594, 595 | 16.3, 14.8, 15.3 |
| now | 27.4, 27.1, 26.0 | 48, 47, 46 | 129, 151, 134 | 221, 210, 201 | 19.4, 17.7, 16.8 |

```mermaid
xychart-beta
    title "10x, not starved: the worst run over its target (above 1 is a miss)"
    x-axis ["p50", "p99", "volume write", "writes", "bytes", "CPU"]
    y-axis 0 --> 2.5
    bar [0.72, 0.53, 0.82, 0.83, 0.44, 2.22]
```

## A dead host

`crash` kills the host's process, `family` its children too, and `silence` stands for a lost computer.
[The journal](../decisions/rescue.md) tells why they differ. Times are in ms.

| row | its machines, p50 | p99 | others' wakes, p99 before → after | refusals |
| --- | --- | --- | --- | --- |
| `crash` | 110, 125, 118 | 412, 401, 388 | 3.74 → 4.06, 3.99 → 4.79, 3.52 → 4.00 | 40, 65, 45 |
| `silence` | 1,911, 1,987, 1,224 | 3,264, 3,264, 2,632 | 3.71 → 4.26, 3.63 → 4.90, 3.47 → 4.29 | 19, 26, 9 |
| `family` | 1,548, 1,627, 1,489 | 2,727, 2,352, 2,648 | 6.90 → 5.36, 4.12 → 4.55, 9.70 → 10.96 | 38, 53, 35 |
| `family`, `ea8e327`, in turn with that | 1,547, 1,467, 1,439 | 3,210, 3,114, 3,165 | 10.4 → 403, 9.7 → 176, 9.6 → 153 | 64, 41, 38 |

Every refused request was served when it was sent again. The hypervisor withheld 42, 11 and 91 CPU-seconds from this build's runs of `family`.

## Variations

One run each but for `herd`, and on one or two hosts but for `herd` and `cold`.

| warm, in ms | | p50 | p99 | CPU |
| --- | --- | --- | --- | --- |
| `16-pages` | a small working set | 1.17 | 2.38 | 5.8 |
| `64-mib` | the usual one, in a full memory | 1.80 | 3.66 | 8.6 |
| `8192-pages` | 32 times the pages, 15 times the wait | 27.5 | 50.3 | 98 |
| `single-pages` | 256 pages, no two of them neighbours | 3.66 | 6.47 | 13.1 |
| `half-at-random` | half the set jumps at each wake | 4.70 | 8.14 | 12.2 |
| `herd` | 1,000 more wakes in one instant, none refused | 220, 214, 228 | 389, 398, 413 | 9.4, 9.2, 9.3 |

Requests to running machines **wait behind a herd**: their p99 was 79, 80 and 92 ms. On the starved machine the herd's p99 was 345, 549 and
598, and theirs 72, 91 and 127. In memory that a new virtual machine has never touched, a herd took up to 795 ms †, which probably explains
an earlier 1,125 †: see [the journal](../decisions/overload.md#why-herds-varied). `4-gib` was cut off on this build before it gave a figure.

The cold variations are all † of `876dec5`, with two or three fleets side by side.

| cold, in reads | | p50 | p99 | cold wakes |
| --- | --- | --- | --- | --- |
| `cold` | every host starts again with no cache | 1.6 | 3.2 | 2,215 |
| `cold-cache-a-third` | 30% of wakes stay warm | 1.8 | 3.4 | 297 |
| `cold-4-gib` | | 1.6 | 3.1 | 26 |
| `cold-16-pages` | | 1.3 | 2.7 | 555 |
| `cold-8192-pages` | 51 MiB to read and hash | **4.3** | 5.8 | 21 |
| `cold-jumps-64-mib` | half the set jumps within 64 MiB | **8.1** | **10.5** | 18 |

Bold figures are beyond 4 and 10 reads. Pages chosen at random cannot be fetched ahead, so a miss must come first and then all
64 MiB: see [the journal](../decisions/cold-wakes.md#cliff-1-a-working-set-that-jumps). `cold` takes over a minute. Four
runs of it, one of them of `ea8e327`, and one of `cold-jumps-4-mib`, were cut off before they gave a figure.
[Mass recovery](../decisions/mass-recovery.md) has the rows in which the bucket is too narrow for the wakes.

## Volume writes

With `volume-on-every-machine` the p50 was 1.19 bucket writes †. With the reference share, a run depends on whether its
busiest machine has a volume. Of the 24 runs of 8 hosts with that share, six were **over 1.3**: 1.33 and 1.46 with a
death, 1.40 and 1.48 with the herd, and 1.46 and 1.48 with wipes. [The journal](../decisions/volume-writes.md) tells why.

## The load that one host holds

One host with 1,000 machines and two serving threads. The aim is a p99 under 25 ms. No request was refused.

| row | wakes a second | p50, ms | p99, ms |
| --- | --- | --- | --- |
| `one-host-80x` | 600 | 1.64 | 3.76 |
| `one-host-120x` | 900 | 2.45, 2.12, 2.43 | 15.3, 8.3, 10.9 |
| `one-host-140x` | 1,050 | 4.46 | **30.7** |

So a host **holds 120×**. That is near its knee: [an earlier run](../decisions/warm-wakes.md#the-load-that-one-host-holds) there had a p99 of 685 ms †.

## Through two hosts

`scripts/against-nginx 2` times a request to a running machine, in turn with two nginx hops.

| | Roost | nginx | ratio | ratio of `ea8e327` † |
| --- | --- | --- | --- | --- |
| p50, µs | 261, 253, 238 | 233, 228, 197 | 1.12, 1.11, 1.21 | 1.20, 1.34, 1.34 |
| thousands of requests a CPU second | 20.5, 20.1, 23.4 | 19.9, 17.3, 22.5 | 1.03, 1.16, 1.04 | 0.63, 0.63, 0.46 |

```mermaid
xychart-beta
    title "Two hops, p50 in microseconds (bars: Roost; line: nginx)"
    x-axis ["run 1", "run 2", "run 3"]
    y-axis 0 --> 320
    bar [261, 253, 238]
    line [233, 228, 197]
```

The margin is thin: one run in three of `876dec5` had 1.31 †, and nothing since was aimed at it.
And this machine is slow to wake a core, which hides some of our cost. On one where nginx's p50 was 40 µs, ours was 1.36 to 2.08 †
times that, and the throughput 0.71 to 0.85 †. [The journal](../decisions/hops.md) has the profile, and what in the comparison is unequal.

## Overload

`scripts/overload target/release/roost 11 14 17 28 34`: one host and its guests on one core, and no retries. Here each load
ran for 5 s, all at once, each with a `CORE` of its own.

| offered a second | served a second | of those, wakes | refusals, p50 in ms | peak MiB |
| --- | --- | --- | --- | --- |
| 1,650 | 1,632, 1,662, 1,672 | 153, 161, 170 | none | 115, 106, 108 |
| 2,100 | 1,608, 2,089, 1,989 | 162, 206, 196 | 1.0; none; 0.8 | 107, 104, 101 |
| 2,550 | 1,747, 2,297, 1,870 | 174, 224, 186 | 0.9, 0.7, 0.9 | 103, 108, 106 |
| 4,200 | 1,615, 2,069, 1,681 | 164, 209, 171 | 0.9, 0.8, 0.9 | 106, 106, 104 |
| 5,100 | 1,583, 1,998, 1,599 | 144, 194, 151 | 1.0, 0.8, 1.0 | 103, 107, 110 |
| 6,000, `ea8e327` † | 2,500, 233, 1,063 | | 9,192; none; none | 392, 330, 333 |

```mermaid
xychart-beta
    title "Requests served a second on one core, median run"
    x-axis "requests offered a second" ["1,650", "2,100", "2,550", "4,200", "5,100"]
    y-axis 0 --> 2400
    bar [1662, 1989, 1870, 1681, 1599]
```

At 4,200, about twice what the host can serve, it kept 92%, 90% and 85% of its best, and at 5,100 it kept 91%, 87% and 80%. One run in three
of `876dec5` kept only 75% †. Refusals had a p99 under 5 ms. A refusal is not free, which
is why throughput sags: see [the journal](../decisions/overload.md#what-to-refuse).

## Probes after the restructuring

[Three runs](benchmarks/13-probes.toml) of `50f4001`, in turn with `ebe6d54`, **missed** the aim of being no
worse. A warm wake's p50 was 2.34 to 2.40 ms against 2.20 to 2.24, and its CPU 11.0 to 11.3 ms against
10.4 to 10.7. Cold wakes were level, and so was the p99 after a crash. That after a silence fell by 0.3 s.
