# The version with format 6, in turn with earlier ones

These are the runs behind [the page of benchmarks](../../docs/benchmarks.md). The computer was a quiet virtual machine with 32 AMD EPYC cores,
128 GiB and Linux 6.18.44. Linux guests were emulated. The builds ran in turn, three times each and the old one first, all under the
newest build's scripts and harness. A cell has p50 / p99, in milliseconds unless its row names a unit, and then the number of samples.
Below 100 samples, p99 is the slowest one.

## Wakes

Old is `90e4309c`, and new is `4f9b157d`. No answer was wrong, no call failed, and every request was served.
Warm and cold wakes sampled 12 machines, and not the usual 16. As root, with `$build` as each checkout:

```sh
scripts/touch-memory 56
# The old build gives the minimal image's archive another name.
mkdir -p ../old/dl && ln -sf bookworm-root+nodejs.tar ../old/dl/bookworm-minimal+nodejs.tar
ROOST_MINIMAL=true scripts/bench-wakes --binary $build/target/release/roost --downloads $build/dl \
    --machines 48 --seconds 30 --phases hot agents warm cold
ROOST_SCRATCH=/dev/shm ROOST_SECONDS=12 ROOST_WARM_UP_S=2 taskset -c 8-31 \
    scripts/wakes --binary $build/target/release/roost 10x cold-wiped-each-second crash silence
```

The phases `hot` and `agents` had the computer to themselves. The Linux fleet was then kept to cores 0 to 7, and the probes ran beside it.

| | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
| --- | --- | --- | --- | --- | --- | --- |
| QEMU alone, awake | 19.5 / 32.0 | 21.1 / 35.8 | 17.2 / 29.5 | 18.7 / 36.6 | 18.0 / 33.3 | 17.6 / 32.5 |
| QEMU alone, thawed | 24.1 / 50.7 (31) | 24.1 / 62.8 (31) | 19.6 / 58.5 (29) | 21.2 / 57.3 (32) | 19.0 / 44.9 (31) | 24.1 / 43.3 (31) |
| Awake | 328 / 1,644 | 332 / 1,709 | 310 / 1,677 | 17.4 / 31.6 | 16.4 / 32.2 | 15.6 / 28.3 |
| Hot wake | 1,897 / 7,473 (143) | 1,978 / 7,035 (145) | 1,779 / 6,282 (144) | 30.9 / 264 (227) | 27.7 / 224 (226) | 27.6 / 193 (223) |
| A cycle: the host's CPU, and QEMU's | 1,414, 392 | 1,409, 386 | 1,287, 376 | 67.4, 227 | 67.9, 218 | 67.6, 209 |
| Its reads | 270 | 272 | 273 | 0.01 | 0.01 | 0.00 |
| KiB read | 143,567 | 146,238 | 144,395 | 2 | 1 | 2 |
| KiB uploaded | 1,427 | 1,422 | 1,428 | 288 | 323 | 333 |
| A paused guest, MiB | 145 (50) | 145 (50) | 146 (50) | 268 (64) | 268 (64) | 268 (64) |
| Waking read | 2,106 / 3,961 (38) | 1,927 / 3,540 (45) | 2,074 / 3,945 (37) | 13.0 / 100 (57) | 14.5 / 167 (48) | 13.7 / 82.4 (57) |
| Waking edit | 2,323 / 3,614 (15) | 2,281 / 4,382 (28) | 2,175 / 3,668 (32) | 33.6 / 259 (23) | 31.9 / 228 (34) | 29.2 / 361 (28) |
| Waking command | 2,831 / 5,470 (34) | 2,591 / 3,839 (31) | 2,448 / 4,217 (39) | 67.6 / 382 (45) | 74.8 / 459 (48) | 60.5 / 391 (49) |
| Waking request | 3,480 / 5,849 (23) | 3,326 / 4,223 (14) | 3,459 / 5,361 (12) | 30.4 / 49.6 (13) | 25.9 / 252 (21) | 25.5 / 163 (17) |
| Waking build | 2,754 / 5,542 (2) | 5,146 / 5,582 (4) | 3,245 / 5,081 (4) | 774 / 1,280 (4) | 929 / 1,403 (3) | 713 / 784 (5) |
| An agent's sleep, KiB uploaded | 470 | 426 | 452 | 176 | 187 | 241 |
| QEMU alone, restored (24) | 419 / 565 | 451 / 637 | 405 / 572 | 486 / 721 | 400 / 647 | 407 / 610 |
| Warm wake (24) | 882 / 2,873 | 1,043 / 2,961 | 939 / 2,740 | 460 / 797 | 423 / 566 | 414 / 566 |
| Cold wake (12) | 851 / 1,349 | 944 / 1,212 | 870 / 1,366 | 546 / 751 | 540 / 638 | 478 / 700 |
| Reads by its answer | 71 / 98 | 73 / 108 | 70 / 128 | 48 / 62 | 42 / 48 | 41 / 51 |
| MiB by its answer | 153 / 203 | 152 / 209 | 153 / 270 | 148 / 156 | 146 / 152 | 146 / 159 |
| The next command | 615 / 847 | 667 / 806 | 560 / 811 | 577 / 966 | 500 / 719 | 507 / 750 |
| Probes: the floor | 1.76 | 1.77 | 1.53 | 1.82 | 1.67 | 1.59 |
| Their warm wake | 3.77 / 6.35 | 4.06 / 7.13 | 3.78 / 6.31 | 2.21 / 4.06 | 2.07 / 3.86 | 2.10 / 3.89 |
| CPU for their cycle | 14.8 | 15.6 | 14.9 | 11.7 | 11.0 | 11.2 |
| Their cold wake | 60.1 / 200 | 60.9 / 216 | 56.5 / 178 | 52.9 / 173 | 51.4 / 165 | 51.9 / 165 |
| A crashed host's probes | 264 / 629 (775) | 176 / 498 (508) | 192 / 568 (723) | 225 / 800 (977) | 180 / 549 (490) | 195 / 600 (423) |
| Other wakes' p99, before and after | 6.28, 6.96 | 7.13, 7.34 | 5.97, 6.73 | 3.96, 4.97 | 3.75, 4.13 | 3.63, 4.15 |
| A silent host's probes | 1,570 / 2,927 | 1,790 / 2,970 | 1,827 / 2,937 | 1,580 / 2,868 | 1,842 / 2,916 | 1,749 / 2,880 |
| Other wakes' p99, before and after | 6.39, 9.73 | 6.28, 8.59 | 5.84, 9.46 | 4.09, 5.56 | 3.63, 4.61 | 3.90, 4.50 |
| CPU-seconds that the hypervisor withheld | 24 | 107 | 6 | 108 | 22 | 7 |

- **A hot wake's p99 is five or six times what it was on `1a0c95df`,** where [the same load](linux-wakes.md) gave 38 to 41 ms. Agents' waking calls have the same tail,
  and requests to awake machines do not. A sleep also uploads more: it was 199 to 262 KiB. Those two builds did not run in turn.
- **The old build thrashed,** as it did in those runs. Its hot wakes are hot only in name.
- A crashed host's probes waited a little longer at p99 than on the old build, in each pair of runs. The ranges overlap.

## Faults

Old is `90e4309c`, and new is `89566406`. No answer was wrong, and no request went unserved. No loss made a machine boot or another host resign.
Four fleets ran side by side on 8 cores each, with `$phases` as `restart drain`, `silent_host`, `silent_zone` and `cut_zone`. The old build has no zones, and ran without `--zones`.

```sh
ROOST_MINIMAL=true taskset -c $cores scripts/bench-wakes --binary $build/target/release/roost --downloads $build/dl \
    --zones --hosts 6 --machines 48 --heap-mb 5 --bare 0 --seconds 24 --phases $phases
```

Each cell has the p99 of the three runs, unless its row says otherwise. The silent host had 9 machines, and the zone 19.
The machines that a fault struck got 10 to 151 calls in a period, so their p99 is the slowest call or the next.

| | Old | New |
| --- | --- | --- |
| Restart: the first host's machines | 2,108, 1,433, 1,833 | 1,738, 1,953, 1,440 |
| The others | 1,901, 1,879, 1,447 | 1,078, 1,535, 1,391 |
| The others, over the usual | 2.01, 2.92, 1.81 | 12.6, 18.0, 15.0 |
| Machines that ended up elsewhere | 12, 12, 12 | 14, 9, 14 |
| MiB read for each machine | 37.4, 33.3, 32.8 | 3.1, 3.1, 4.8 |
| Drain: its machines | 1,404, 1,327, 1,884 | 844, 757, 836 |
| The others | 1,199, 1,131, 1,068 | 397, 416, 427 |
| Machines that ended up elsewhere | 16, 15, 17 | 14, 9, 8 |
| MiB read for each machine | 7.1, 7.1, 9.5 | 0.0, 0.3, 0.0 |
| Silent host: the usual | 696, 562, 470 | 83, 68, 83 |
| Its machines | 3,988, 1,258, 3,716 | 3,400, 3,024, 3,571 |
| The others | 876, 853, 729 | 84, 82, 76 |
| Its machines after 30 s | 648, 803, 610 | 159, 348, 417 |
| The others after 30 s | 767, 861, 444 | 109, 83, 84 |
| MiB read for each of its machines | 22.4, 29.8, 29.3 | 23.8, 24.1, 24.0 |
| Silent zone: the usual | 745, 687, 707 | 101, 72, 96 |
| Its machines | 4,269, 3,326, 4,607 | 3,241, 3,001, 3,186 |
| The others | 898, 746, 1,178 | 79, 77, 90 |
| Its machines after 30 s | 723, 743, 899 | 355, 247, 428 |
| The others after 30 s | 698, 661, 630 | 80, 81, 74 |
| MiB read for each of its machines | 30.5, 28.6, 33.8 | 25.7, 25.4, 24.2 |
| Cut zone: the usual | 735, 774, 588 | 79, 72, 83 |
| Its machines | 5,335, 6,054, 4,710 | 4,143, 4,238, 5,609 |
| The others | 1,247, 976, 796 | 89, 79, 133 |
| Its machines after 30 s | 879, 1,008, 615 | 355, 584, 459 |
| The others after 30 s | 695, 673, 601 | 80, 77, 90 |
| MiB read for each of its machines | 25.8, 27.7, 27.5 | 24.3, 25.5, 23.0 |

- **This is not the peak that the targets name.** They ask for 16 machines on each host, and for the survivors' cores to be half busy. The load used 0.7 to 1.4 of a fleet's
  8 cores on the new build, and 2.1 to 3.1 on the old. The old build left nothing unserved either, so these runs do not show that [its collapse](linux-fleet.md) is gone.
- **The machines that moved were not as usual after 30 s.** Their p99 was 1.9 to 8.1 times the usual. The others' was.
- A restart here is an exit and a start, and not [one in place](../decisions/restarting-in-place.md). It reaches every host, so "the others" are restarted too, and are far from 1.5 times their usual p99.
- The drain came straight after the restarts, and its "usual" p99 was still 0.7 to 0.8 s on the new build. So its effect on other machines was not shown.

## The first version

Old is `ea8e327`, and new is `89566406`. Each run had all 32 cores. No request was refused, and no answer was wrong.

    ROOST_SCRATCH=/dev/shm ROOST_SECONDS=6 ROOST_WARM_UP_S=2 scripts/wakes --binary $build/target/release/roost 10x

| Probes | Old 1 | Old 2 | Old 3 | New 1 | New 2 | New 3 |
| --- | --- | --- | --- | --- | --- | --- |
| The floor | 1.72 | 1.69 | 1.40 | 1.30 | 1.49 | 1.47 |
| Warm wake | 5.30 / 11.2 | 5.16 / 23.1 | 4.61 / 9.31 | 2.27 / 4.02 | 2.28 / 4.06 | 2.12 / 4.07 |
| CPU for a cycle | 11.1 | 10.9 | 9.92 | 11.6 | 11.4 | 10.6 |

The wait has more than halved, but **a cycle takes 4 to 7% more CPU** than in the first version.

## The new build alone

These ran once on `89566406`, side by side, and were stopped after 180 s.

| Cores | Command | Result |
| --- | --- | --- |
| 22 to 31 | `scripts/wakes linux-50-wakes+linux-100-wakes+linux-200-wakes` | **It was stopped before it gave a figure.** |
| 8 to 21 | `ROOST_SECONDS=30 scripts/wakes linux` | **So was this.** |
| 4 to 7 | `scripts/against-nginx 2` | p50 was 291, 300 and 322 µs, against nginx's 226, 213 and 225. A second of CPU carried 16,137, 14,634 and 12,512 requests, against 16,471, 15,768 and 16,716. |
| 4 to 7, next | `scripts/bench-wakes --machines 16 --bare 0 --heap-mb 5 --phases interfaces` | A waking command took 53.2 / 78.7 by HTTP, 60.8 / 80.0 by `roost exec`, and **231 / 346 by E2B's SDK.** At p50 that is 0.94, 1.13 and 3.22 times the same command awake. The SDK's delay was not traced. |
| 0 to 3 | `scripts/bench-images` | A pull of 1,061 MB took 30.1 and 25.7 s, skopeo and umoci 20.5 and 17.7 s, and a pull of an empty image 3.8 and 3.4 s. It was stopped before its third round, the host's memory and the builds. |

## The hot wake's tail, under Linux 7.3

`scripts/bench-wakes --machines 48 --bare 2 --seconds 30 --phases hot` on `4f9b157d`, with `TMPDIR=/dev/shm` on a busy computer, gave p50 27.6 ms and
p99 45.4 in one run. With 14 machines p99 was 39.1, and 38.1 with the balloon's driver removed. So the tail did not show there, and its cause is still unknown.
