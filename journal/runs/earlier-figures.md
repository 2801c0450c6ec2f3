# Figures of earlier builds

*This was the page of benchmarks until `4f9b157d`. [The benchmarks](../../docs/benchmarks.md) have the latest figures.*

Each figure is the last that had been measured by then. The last column names the [setup](#setups),
which gives the guests, the emulation, the hardware and the build. A list of numbers has one for
each run, and a target counts as met only if every run met it.

- A **hot** wake thaws a paused guest. A **warm** wake restores a machine from its host's cache. A
  **cold** wake also reads the bucket.
- A **wait** runs from when a request was due to the end of its answer, through any retries.
- The **floor** is the time to start a trivial process, copy 1 MiB into it and get one reply.
- The **reference load** is 450 machines, 75 requests a second and 7.5 wakes a second for each host.
- The project's own runs use `roost bucket`, which is given delays like S3's: 25 ms for a read and
  50 ms for a write. Nothing was measured on Amazon's S3, or with KVM.

The journal tells [how the load is made and measured](../decisions/measuring.md), and
[how to add a run](benchmarks/README.md).

## Linux guests under the reference load

These are the machines that users run. They were emulated, and most of a warm wake is a new
QEMU translating the guest's code again. `ebe6d54` is the last build that could not pause a guest.

| What | Result | Target | Met | Setup |
| --- | --- | --- | --- | --- |
| A request to an awake 1 GiB server | p50 25.8, 21.4 ms; p99 277, 114 ms | `ebe6d54`'s p50 27.4, 25.2, 24.7 ms; p99 150, 128, 121 ms | **no** | the Linux reference load, in turn |
| All wakes, p50, with 32 GiB for paused guests | 120, 112 ms, or 4.66, 5.23 times an awake request's | 2 times | **no** | the Linux reference load, in turn |
| All wakes, p99, with 32 GiB for paused guests | 387, 364 ms, or 1.4, 3.19 times an awake request's | 3 times | **no** | the Linux reference load, in turn |
| Memory of a paused guest of 1 GiB | 98, 98.6 MiB, of which 10.3, 10.4 is the host's cache | 64 MiB | **no** | the Linux reference load, in turn |
| The most wakes a second that 8 cores carry on `ebe6d54`, at any wait | 8.5, 10.5, 10 |  |  | ebe6d54 on 8 cores |
| Those wakes by kind | Hot, 100, 100%: p50 120, 112 ms; p99 387, 364 ms |  |  | the Linux reference load, in turn |
| All wakes on `ebe6d54`, which restores every machine | p50 513, 479, 490 ms; p99 1,231, 733, 1,433 ms |  |  | the Linux reference load, in turn |
| All wakes, with 8 GiB for paused guests | p50 1,373, 2,136 ms; p99 3,741, 6,548 ms | `ebe6d54`'s p99 of 1,231, 733, 1,433 ms | **no** | the Linux reference load, in turn |
| Those wakes by kind | Hot, 39, 48%: p50 1,146, 1,971 ms; p99 4,273, 6,852 ms. Cold, 61, 52%: p50 1,552, 2,160 ms; p99 3,730, 5,036 ms |  |  | the Linux reference load, in turn |
| All wakes, with no paused guests | p50 2,448, 38,641 ms; p99 5,907, never ms | `ebe6d54`'s p99 of 1,231, 733, 1,433 ms | **no** | the Linux reference load, in turn |
| Those wakes by kind | Cold, 100, 50%: p50 2,448, 21,971 ms; p99 5,907, 37,457 ms |  |  | the Linux reference load, in turn |
| CPU for a wake and its sleep | 308, 394 ms | a quarter of `ebe6d54`'s 914, 918, 924 ms | **no** | the Linux reference load, in turn |
| Bucket writes for each sleep, over 437, 423 sleeps | 1.26, 1.42 | 1.2 | **no** | the Linux reference load, in turn |
| Bytes that they write, before compression, over those that changed | 1.45, 1.44 | 2 | yes | the Linux reference load, in turn |
| Bytes stored, over live data, at the end | 1.28, 1.28 | 2 | yes | the Linux reference load, in turn |
| Wakes of a host that starts with an empty cache | Hot, 13, 26%: p50 202, 130 ms; p99 334, 331 ms. Cold, 87, 74%: p50 766, 618 ms; p99 954, 917 ms |  |  | the Linux reference load, in turn |
| The same servers in QEMU alone, awake | p50 23.9, 21.1 ms; p99 70.6, 69.6 ms |  |  | the Linux reference load, in turn |
| The same servers in QEMU alone, thawed | p50 28.2, 25.8 ms; p99 136, 105 ms |  |  | the Linux reference load, in turn |
| The same servers in QEMU alone, restored from local files | p50 479, 467 ms; p99 770, 597 ms |  |  | the Linux reference load, in turn |
| A commit of SQLite on a volume, p50 | 61.6, 62.1 ms, or 1.17, 1.18 bucket writes. On `ebe6d54` it was 2.34, 2.45, 2.11 | 1.3 bucket writes | yes | the Linux reference load, in turn |
| Wakes a second that 8 cores carry, with p99 within 5 times an awake request's | 50, 61, 52, at p99 369, 249, 401 ms. These runs had no awake requests, whose p99 under the reference load is 114 ms or more | 3 times `ebe6d54`'s most. That was taken on another computer, so this is not shown | **no** | smaller Linux loads, on Linux 7.3 |
| Those cores when offered 100 wakes a second | About 16, 12 and 17 of their answers a second were wakes, and p99 was 5.9 s, 7.4 s and never | 80% of the best, and quick refusals | **no** | smaller Linux loads, on Linux 7.3 |
| 64 machines of 4 GiB, under Linux 7.3 | Wake p50 61 ms and p99 154, against 34 and 217 awake. A paused guest takes 58 MiB, and 23 of the host's cache |  |  | smaller Linux loads, on Linux 7.3 |
| 150 Perl servers, on which nothing was tuned, under Linux 7.3 | Wake p50 29 ms and p99 66, against 21 and 60 awake. A paused guest takes 41 MiB, and 9 of the host's cache |  |  | smaller Linux loads, on Linux 7.3 |
| 32 machines that were started separately, under Linux 7.3 | Wake p50 163 ms and p99 1,512, against 39 and 484 awake. All were thaws, but their data outgrew the cache |  |  | smaller Linux loads, on Linux 7.3 |
| All wakes with 32 GiB for paused guests, on a later build, with a cache of 4 and of 16 GiB | p50 148, 125 ms; p99 713, 558 ms. Awake: p50 24, 21 ms; p99 180, 115 ms | 2 and 3 times awake | **no** | the Linux reference load, again |
| Memory of a paused guest of 4 GiB, under Linux 6.18 | 121 MiB, of which 23 is the host's cache | 64 MiB | **no** | the Linux reference load, again |
| Hot wakes of 48 separate machines, with default flags | p50 25.4, 25.4, 24.0 ms; p99 41.3, 38.6, 37.8 ms | 1.35 times a thaw by QEMU alone: p50 18.0, 20.6, 19.0 ms; p99 51.5, 59.3, 56.1 ms | **no** | 48 separate Linux machines |
| Their warm wakes, p50 | 389, 430, 388 ms | 1.05 times a restore by QEMU alone: 406, 390, 366 ms | **no** | 48 separate Linux machines |
| Their cold wakes, p50 | 460, 485, 453 ms, by when the host had read 146 MiB in 39, 41, 39 reads | a warm wake plus 75 ms, in 12 reads | **no** | 48 separate Linux machines |

## Linux guests in earlier builds

These were emulated too. They were measured before guests could be paused, and not since.

| What | Result | Target | Met | Setup |
| --- | --- | --- | --- | --- |
| Warm wake, 256 MiB Python server | 216, 223, 253 ms | no slower than QEMU alone: 232, 217, 233 ms | **no** | small Linux guest |
| Cold wake, 256 MiB Python server | 369, 370, 381 ms | QEMU alone plus 200 ms | yes | small Linux guest |
| From creating a 256 MiB machine to the end of its first command | 259, 229, 198 ms | twice a warm wake | yes | small Linux guest |
| The same, for one machine straight after another | 506, 389, 475 ms | twice a warm wake | **no** | small Linux guest |
| The same, for a machine that must boot | 3,495, 3,440, 3,149 ms |  |  | small Linux guest |
| Uploaded by a sleep, 256 MiB Python server | 356, 356, 357 KiB. One sleep in each run compacted, and uploaded 12 MiB | a median within twice the 1,184, 1,156, 1,104 KiB that changed | yes | small Linux guest |
| Wake, 1 GiB Python server | p50 136 ms, p99 188 ms |  |  | Linux servers |
| Wake, 1 GiB Node server | p50 310 ms, p99 753 ms |  |  | Linux servers |
| A request to those servers while they are awake | Python: p50 17 ms, p99 26 ms. Node: p50 16 ms, p99 49 ms |  |  | Linux servers |
| Cold wake of a 1 GiB server that shares no heap, p50 and p99 | 622 and 814 ms; 2.1 and 3.1 s when the cores are busy | a warm wake of 483 ms, plus 5 and 12 bucket reads of 29 ms | yes | Linux cold wakes |
| Read from the bucket by such a wake, which touches 15 MiB | 179 MiB in 58 reads, or 69 with hedges | 3 times what it touches, in 60 reads | **no** | Linux cold wakes |
| Cost of a wake and its sleep, 1 GiB servers | Python: 0.4 MiB written. Node: 593 ms of CPU, and 2.8 MiB in 2.7 writes, but 30 MiB at the first sleep |  |  | Linux servers |
| Size of the bucket during the Node run | It grew from 3.6 to 5.0 GiB |  |  | Linux servers |
| Wake with a cache a third of the data, p99 | 1,216 ms; 2,273 and 1,206 ms when the cores are busy | half of `ebe6d54`'s 2,705 ms, and 5,746 and 1,619 ms | **no** | Linux cold wakes |

## Test guests

A probe is a small process that stands in for a virtual machine. These figures show what Roost
itself costs, and not what a Linux machine's user will see.

| What | Result | Target | Met | Setup |
| --- | --- | --- | --- | --- |
| Warm wake, p50 | 2.4, 2.35, 2.34 ms | 2 times the floor of 2, 2.02, 1.77 ms | yes | probes, record 13 |
| Warm wake, p99 | 4.9, 4.38, 4.51 ms | 5 times the floor of 2, 2.02, 1.77 ms | yes | probes, record 13 |
| CPU for a wake, its sleep and nine more requests | 11.3, 11.1, 11 ms | 3 times the floor of 2, 2.02, 1.77 ms | **no** | probes, record 13 |
| Cold wake, p50 | 55.3, 54.6, 53 ms | 4 bucket reads of 26.1, 27.6, 26.5 ms | yes | probes, record 13 |
| Cold wake, p99 | 185, 188, 174 ms | 10 bucket reads of 26.1, 27.6, 26.5 ms | yes | probes, record 13 |
| Failover when a host's process crashes, p99 | 460, 548, 408 ms | 4,000 ms | yes | probes, record 13 |
| Failover when a host's computer falls silent, p99 | 2,950, 3,016, 2,824 ms | 4,000 ms | yes | probes, record 13 |
| Other machines' wakes during a failover, p99 | 1.06 to 1.24 times what it was before | 1.5 times | yes | probes, 8 hosts |

## Test guests under other loads

A name in code type is a configuration of `scripts/wakes`, which gives its flags.

| What | Result | Target | Met | Setup |
| --- | --- | --- | --- | --- |
| Wait in `herd` | p50 197, 293, 299, 220, 214, 228 ms; p99 345, 549, 598, 389, 398, 413 ms |  |  | probes, variations |
| Wait in `one-host-120x` | p50 2.45, 2.12, 2.43 ms; p99 15.3, 8.33, 10.9 ms |  |  | probes, variations |
| Wait in `16-pages` | p50 1.17 ms; p99 2.38 ms |  |  | probes, variations |
| Wait in `single-pages` | p50 3.66 ms; p99 6.47 ms |  |  | probes, variations |
| Wait in `half-at-random` | p50 4.7 ms; p99 8.14 ms |  |  | probes, variations |
| Wait in `8192-pages` | p50 27.5 ms; p99 50.3 ms |  |  | probes, variations |
| Wait in `one-host-80x` | p50 1.64 ms; p99 3.76 ms |  |  | probes, variations |
| Wait in `one-host-140x` | p50 4.46 ms; p99 30.7 ms |  |  | probes, variations |
| Wait in `64-mib` | p50 1.8 ms; p99 3.66 ms |  |  | probes, variations |
| Warm wake, p99, on a virtual machine whose hypervisor withheld more and more CPU | 3.91, 7.43, 95.3 ms | 5 times the floor of 1.38, 1.90, 2.12 ms | **no** | probes, variations |
| Volume write, p50, under the reference load | 1.07, 0.89, 1.04 bucket writes | 1.3 bucket writes | yes | probes, variations |
| The same, over all 24 runs of 8 hosts, with deaths, herds and wipes | Six runs took 1.33 to 1.48 bucket writes | 1.3 bucket writes | **no** | probes, variations |
| Bucket writes for each sleep | 1.00, 1.00, 1.00 | 1.2 | yes | probes, variations |
| A request to an awake machine through two hosts, p50 | 261, 253, 238 µs | 1.25 times two nginx hops: 233, 228, 197 µs | yes | probes, variations |
| Throughput of one host on one core, under twice the load that it can serve | 92%, 90%, 85% of its best | 80% | yes | probes, variations |
| Cold wake with a working set of 8,192 pages, p50 and p99 | 4.3 and 5.8 bucket reads | 4 and 10 bucket reads | **no** | probes, cold variations |
| Cold wake when half the working set jumps within 64 MiB, p50 and p99 | 8.1 and 10.5 bucket reads | 4 and 10 bucket reads | **no** | probes, cold variations |
| Wake with a large, drifting working set, and a cache smaller than the data | p50 147 ms, p99 1.9 s, with 60 bucket reads for each wake |  |  | probes, small cache |

## A large fleet of test guests

No fleet of this size has run Linux guests.

| What | Result | Target | Met | Setup |
| --- | --- | --- | --- | --- |
| 400 hosts and 180,000 machines, for 5 minutes | 30,087 requests a second, with 3,008 wakes; none wrong or refused | 30,000 a second, 3,000 of them wakes | yes | 400 hosts, first run |
| Wake, p99, in that fleet | 22.5 ms | twice that of 8 hosts on the same computers: 18.9 ms | yes | 400 hosts, first run |
| Gossip sent by a host | 7.8 kB/s, and 12.4 for the busiest | 50 kB/s | yes | 400 hosts, first run |
| A new machine becomes known to 99% of hosts | 0.87 s for the slowest of 61 | 2 s | yes | 400 hosts, first run |
| A host's own memory | 77 MB, and 100 for the largest | 150 MB | yes | 400 hosts, first run |
| Creating all 180,000 machines | 8,071 a second | 2,000 a second | yes | 400 hosts, first run |
| Calls on the bucket | 4,164 a second, which at S3's prices would be about $53,000 a month |  |  | 400 hosts, first run |
| 400 hosts at 30,000 requests a second, with no fault | wake p99 20.0 and 12.5 ms |  |  | 400 hosts, latest |

## A large fleet of test guests under faults

The fleet was at its full load, unless a row says otherwise.

| What | Result | Target | Met | Setup |
| --- | --- | --- | --- | --- |
| A host's own memory during the faults | 192 MB for the largest | 150 MB | **no** | 400 hosts, first run |
| 40 hosts are lost silently | Their machines answered in 3.2 s at p99. Other wakes took 1.15 times as long as usual | 5 s, and 1.5 times | yes | 400 hosts, latest |
| 40 wiped hosts start at once | They were ready within 6 s. The share of requests over 10 ms at the hosts that they copied from rose from 2.7% to 12% | ready within 5 s, without slowing others | **no** | 400 hosts, first run |
| Every host is lost and wiped, with no load | 200 machines that were asked for answered in 2.5 to 3.9 s, and all were listed in 16 s | first answers within 10 s | yes | 400 hosts, first run |
| 400 hosts: wrong answers, through every fault | None in 31.3 million | none | yes | 400 hosts, latest |
| 400 hosts: the bucket freezes for 5 s, or for 45 s with a ride-out of 55 | Nothing was lost. Meanwhile wake p99 was 1.08 and 1.04 times the usual | 2 times | yes | 400 hosts, latest |
| 400 hosts: the network splits in half for 60 s | Nothing was lost, and every request was served within its retries. Refusals took 0.4 s at p99 | all served, and refusals within 1 s | yes | 400 hosts, latest |
| 40 hosts are cut off from their peers, but not from the bucket | Their machines kept their memory, and answered in 4.3 s at p99 and 9.7 s at worst | 10 s | yes | 400 hosts, latest |
| Every host is lost and wiped, under load | First answers came after 10.0 s, and 99% were served at once from 18 s. 485 requests were never served, gossip was 107 kB/s, and a host took up to 222 MB | 10 s, gossip of 100 kB/s, and 150 MB | **no** | 400 hosts, latest |
| 400 hosts: the bucket freezes for 90 s | No lease or state was lost. A host took up to 155 MB. Requests through one congested computer stayed slow for 40 s afterwards | 150 MB, and waits within 2 times the usual after 15 s | **no** | 400 hosts, latest |
| The 10 hosts of one computer are starved of CPU for 60 s | They handed their machines over, and nothing was lost. Every request was served within its retries, and no attempt took over 9.2 s | a request is served or refused within 10 s | yes | 400 hosts, latest |
| One host of 400 is lost silently | Its machines answered in 3.3 s at p99. Other wakes took 1.51 times as long as usual | 3.5 s, and 1.5 times | **no** | 400 hosts, latest |

## Growth over time

The soak looks for anything that grows without end.

| What | Result | Target | Met | Setup |
| --- | --- | --- | --- | --- |
| Bytes in the bucket, over live data | 1.49 in the third quarter, and 1.51 in the last | level, and at most 2 | yes | soak |
| A host's memory | 79 MiB, and then 77 | level | yes | soak |
| Objects in the bucket | 33,420 after 14,539 deletes. This does not level off, since a deleted name leaves two small entries for good |  |  | soak |

## Setups

| Setup | Guests | Emulation | Hardware | Build | Method |
| --- | --- | --- | --- | --- | --- |
| small Linux guest | One Linux machine of 256 MiB that serves HTTP from Python | QEMU's software emulation, without KVM | A quiet computer with 32 cores | `68f8921` | `scripts/bench-linux` ran three times with one host. Each figure is a run's median, of 7 wakes, 6 creates or one boot. In alternate rounds QEMU alone resumed the same guest from local files. [The journal](linux.md) has more. |
| [probes, variations](benchmarks/02-probes-variations.toml) | Probes | None: a probe is an ordinary process | A quiet virtual machine with 32 AMD EPYC cores | `29a281d` | The runs took 4 to 12 s each, with the fleet's files in memory. They come from `scripts/wakes`, `scripts/against-nginx` and `scripts/overload`. [The journal](performance.md) has more. |
| probes, cold variations | Probes | None: a probe is an ordinary process | A virtual machine with 32 AMD EPYC cores, which ran two or three fleets side by side | `876dec5` | Each configuration of `scripts/wakes` ran once. The two below had only 21 and 18 cold wakes. [The journal](performance.md) has more. |
| 400 hosts, first run | 180,000 probes, nine in ten of them forks of 16 parents | None: a probe is an ordinary process | 57 virtual machines on shared servers: 30 of 8 cores for the hosts, 18 for the bucket, 8 for the load and one to watch | `29a281d` | This is one run at the full reference load, in which the faults followed one another. A request was retried for 30 s. The loss of every host without load was tried on a fresh fleet. [The journal](scale.md) has more. |
| probes, 8 hosts | Probes | None: a probe is an ordinary process | A quiet virtual machine with 32 AMD EPYC cores | `252fbfb` | Each configuration ran three times, with 8 hosts at ten times the reference load. No answer was wrong. [The journal](performance.md) has more. |
| Linux servers | Linux machines of 1 GiB, each running a Python server with a heap of 100 MB or a Node server with 150 MB resident | QEMU's software emulation, without KVM | One host. The record does not say what computer it ran on | `ebe6d54` | These were measured separately, with programs that are not in this repository, at 7.5 wakes a second. Only the summary that is shown here was kept. |
| probes, small cache | Probes | None: a probe is an ordinary process | The record does not say what computer it ran on | `ebe6d54` | This was measured separately. Only the summary that is shown here was kept. |
| soak | Probes: 300 under three times the reference load, and twelve families that fork, restore and delete | None: a probe is an ordinary process | A shared, busy computer with 32 cores | `2bd0c7e` | `roost-test soak` ran once, for 30 minutes, with three hosts. None of its 270,367 answers was wrong. [The journal](soak.md) has more. |
| [probes, record 13](benchmarks/13-probes.toml) | Probes | None: a probe is an ordinary process | A quiet virtual machine with 32 AMD EPYC cores | `50f4001` | Three runs of 15 s with the fleet's files in memory, in turn with ebe6d54, whose rows are labelled baseline. No answer was wrong. [The journal](performance.md) has more. |
| Linux cold wakes | Linux machines of 1 GiB, each running a Python or a Node server with a heap of 100 MB | QEMU's software emulation, without KVM | Eight cores of a virtual machine with 32 Intel Xeon cores, whose other cores were busy | `aa6a718` | One run each of `scripts/wakes linux-cold-separate`, with six machines, and, on the commit 5ea630e, of `linux-cold-cache-a-third`. Runs with no cores of their own were several times slower, and the journal has them. [The journal](../decisions/linux-cold-wakes.md) has more. |
| 400 hosts, latest | Probes | None: a probe is an ordinary process | 66 computers, of which 40 with 8 cores ran the hosts, 18 the bucket and 8 the load | `9e2fb79` | One run of `scripts/scale` through the table of faults at the full reference load, and one with `--ride-out-s 55`. An earlier build on 30 computers did worse. [The journal](faults-at-peak.md) has more. |
| [ebe6d54 on 8 cores](benchmarks/14-linux-capacity-before.toml) | 450 Linux machines of 1 GiB, forks of 16, each running a Python or a Node server with a heap of 100 MB | QEMU's software emulation, without KVM | 8 of the 32 AMD EPYC cores of a quiet virtual machine | `ebe6d54` | Three fleets were each offered five rising rates for 15 s, with no retries. `linux-separate` ran on the other cores while they were being set up. So did `linux-perl`, which was stopped each time before it had a result. No answer was wrong. [The journal](linux.md) has more. |
| [the Linux reference load, in turn](benchmarks/15-linux.toml) | 450 Linux machines of 1 GiB, forks of 16, each running a Python or a Node server with a heap of 100 MB | QEMU's software emulation, without KVM | A quiet virtual machine with 32 AMD EPYC cores, under Linux 6.18 | `ca8f602` | Three runs were made in turn with `ebe6d54`. **The first of this build was stopped after 800 s with no result,** so its baseline is listed last. The rows are stages of one fleet with the default cache of 4 GiB, which its data outgrew. The host was restarted, and so lost its cache, before each smaller budget. SQLite ran while the fleet was being set up. No answer was wrong. [The journal](linux.md) has more. |
| smaller Linux loads, on Linux 7.3 | Linux machines that run the reference load's servers, or Perl | QEMU's software emulation, without KVM | A busy virtual machine with 32 Intel cores, under Linux 7.3 | `caf76f1` | The capacity is of three fleets of 240 forks of 4, on 8 cores that were kept free, and was not taken in turn with `ebe6d54`. The others ran once, those of 4 GiB and Perl on `ca8f602`. No answer was wrong. [The journal](linux.md) has more. |
| the Linux reference load, again | 450 Linux machines of 1 GiB, forks of 16, or 64 of 4 GiB | QEMU's software emulation, without KVM | A quiet virtual machine with 32 AMD EPYC cores, under Linux 6.18 | `20b8a6f` | Each ran once, for 45 s, and not in turn with `ebe6d54`. No answer was wrong. [The journal](linux.md) has more. |
| 48 separate Linux machines | 48 Linux machines of 1 GiB that share only their image, each running a Python server with a heap of 100 MB | QEMU's software emulation, without KVM | A quiet virtual machine with 32 AMD EPYC cores, under Linux 6.18 | `1a0c95df` | `scripts/bench-wakes` times hot, warm and cold wakes and a coding agent's calls, on a host with default flags, and checks every answer. The same server runs beside them in QEMU alone. It ran three times, in turn with `90e4309c`, with 25 s for each load. [The journal](linux-wakes.md) has more. |
