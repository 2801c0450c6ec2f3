# The peak load after the work on pacing, in turn with `a353ee4d`

`a353ee4d` and `3b5dbbb0` ran in turn, as release builds on a quiet computer of 32 cores (AMD EPYC, Linux 6.18, QEMU 10.0.2). All guests were emulated.
Every fleet's calls were judged, and **no answer was wrong.**

**With no fault the new build did not collapse in any of 24 fleets, where the old one had a p99 over 2 s in 7 of 12. Each measured fault costs less than it did, but none meets its "must".**

Two things that were planned are missing:

- **No rolling restart was measured.** Each fleet was interrupted after 280 s, and none of the nine that had this fault had finished by then, in either build. We do not know how far they had come. Their figures with no fault are whole, and their calls were judged.
- **The new build had six rounds, and not eight,** because the time ran out. The old one had three. The order was one old, three new, one old, three new and one old.

## The commands

Both builds ran under the scripts of `3b5dbbb0`, with one change: a lost host's machines are judged over 30 s only. The script would otherwise watch them for up to 100 s, which adds later calls to their p90.
A round is four fleets side by side, which change cores from one round to the next. A fleet is six hosts of one core, with 72 machines. Run this as root, with `ROOST` set to a release build and `round` to the round's number.

```sh
sed -i 's/^VICTIMS_S = 100/VICTIMS_S = 0/' scripts/benchmark/peak.py
# Once for each build, to make its image.
taskset -c 0-7 scripts/bench --binary "$ROOST" --parents 2 --heap-mb 5 --machines 6 --rate 6 --seconds 2 --faults

fleet=0
for fault in kill zone surge "roll --hurry"; do
    first=$(((fleet + round) % 4 * 8))
    timeout -s INT 280 taskset -c $first-$((first + 7)) scripts/bench --binary "$ROOST" --json "$round-$fleet.json" \
        --parents 4 --heap-mb 16 --rate 52 --seconds 24 --longest-s 20 --faults $fault &
    fleet=$((fleet + 1))
done
wait
```

The rolling restart needs a longer timeout than this one.

## The targets of issue 82

A target is met only if every run met it.

| | `a353ee4d` | `3b5dbbb0` | Must | Met | Aim | Met |
| --- | --- | --- | --- | --- | --- | --- |
| No fault: the worst p99 | 30 s | 1.5 s | 2 s | yes | 0.5 s | **no:** 2 fleets of 24 missed it |
| … unserved | 0 to 66 | none | none | yes | | |
| … machines that moved | 0 to 14 | none | none | yes | | |
| `kill -9`: unserved | 2 to 126 | 0 to 1 | none | **no:** 1 run of 6 missed it | | |
| … its machines' p90 | 23.6 to 30 s | 5.7 to 16.8 s | 10 s | **no:** 2 runs of 6 missed it | 2 s | **no** |
| A silent zone: unserved | 246 to 399 | 1 to 165 | none | **no** | | |
| … usual again | never in 20 s | never in 20 s | | | 15 s | **no** |
| A rolling restart: unserved, and p99 | unfinished | unfinished | none | **not shown** | 2 s | **not shown** |
| Five times the load: unserved afterwards | 63 to 391 | 0 to 49 | none | **no:** 4 runs of 6 missed it | | |
| … usual again | never in 20 s | 18 s once, and otherwise never in 20 s | | | 15 s | **no** |
| A call's CPU with no fault | 69 to 90 ms | 46 to 67 ms | measured over QEMU alone | not in these runs | 1.3 times | **no** |

QEMU alone did not run here. [Another measurement](../decisions/cpu-in-the-guest.md) gives it about 17 ms for a call, which we take as the limit. The new build's calls cost 2.7 to 3.9 times that, and the old one's 4.1 to 5.3 times.

The rate was the same for both builds, so the new one ran at 40 to 60% CPU and the old one at 59 to 78%. **These runs do not show how the new build behaves at 70%.**
Its calls cost about a quarter less CPU in its cheapest round than in its first, and we do not know why. Its first round left the most calls unserved after every fault.

## Every run

A cell has the rounds in order, with the worst in bold. Times are in milliseconds unless a row says otherwise, and an unserved call counts as 30,000.
The counts of calls were not kept. At this rate the 24 s with no fault have about 1,250, and the 30 s after a fault about 1,560.

### With no fault

| | `a353ee4d` | `3b5dbbb0` |
| --- | --- | --- |
| **The hosts' CPU, %:** the kill's fleet | 68; **73**; 63 | **60**; 56; 48; 42; 45; 51 |
| … the zone's | **76**; 61; 70 | 55; **58**; 49; 46; 40; 50 |
| … the surge's | 59; **64**; 63 | 55; **59**; 48; 43; 45; 48 |
| … the restart's | 68; **78**; 69 | **54**; 53; 48; 40; 41; 48 |
| **Unserved:** the kill's fleet | 0; **66**; 0 | 0; 0; 0; 0; 0; 0 |
| … the zone's | 0; 0; **25** | 0; 0; 0; 0; 0; 0 |
| … the surge's | 0; 0; 0 | 0; 0; 0; 0; 0; 0 |
| … the restart's | 5; **13**; 0 | 0; 0; 0; 0; 0; 0 |
| **p50:** the kill's fleet | 88; **125**; 70 | **63**; 61; 42; 35; 36; 46 |
| … the zone's | 106; 63; **112** | 54; **63**; 43; 36; 28; 42 |
| … the surge's | 57; **75**; 70 | 53; **62**; 41; 35; 37; 42 |
| … the restart's | 80; **143**; 90 | **55**; 52; 39; 30; 33; 40 |
| **p99:** the kill's fleet | 6,195; **30,000**; 584 | **1,500**; 372; 290; 218; 309; 325 |
| … the zone's | 4,472; 589; **30,000** | **494**; 439; 371; 310; 225; 314 |
| … the surge's | 378; **692**; 555 | **431**; 408; 339; 272; 408; 232 |
| … the restart's | 12,622; **30,000**; 2,155 | 452; **530**; 314; 234; 212; 356 |
| **Machines that moved, of 72:** the kill's fleet | 0; **10**; 1 | 0; 0; 0; 0; 0; 0 |
| … the zone's | 5; 0; **14** | 0; 0; 0; 0; 0; 0 |
| … the surge's | 0; 0; **1** | 0; 0; 0; 0; 0; 0 |
| … the restart's | 9; **14**; 10 | 0; 0; 0; 0; 0; 0 |
| **CPU a call:** the kill's fleet | 82; **90**; 72 | **67**; **67**; 52; 51; 52; 58 |
| … the zone's | **88**; 69; 86 | 65; **67**; 56; 51; 46; 57 |
| … the surge's | 69; **75**; 73 | 59; **67**; 56; 52; 53; 57 |
| … the restart's | 80; **89**; 77 | **62**; 61; 57; 48; 49; 55 |
| **Wakes among the calls, %:** the kill's fleet | 24; 16; 29 | 28; 33; 33; 36; 35; 35 |
| … the zone's | 18; 30; 21 | 30; 31; 33; 34; 33; 34 |
| … the surge's | 31; 29; 30 | 30; 32; 35; 36; 36; 34 |
| … the restart's | 21; 15; 18 | 31; 31; 32; 36; 34; 33 |

### With each fault

"Usual again" is judged against twice the fleet's own p99 with no fault, so a fleet that was faster has a stricter bar.

| | `a353ee4d` | `3b5dbbb0` |
| --- | --- | --- |
| **`kill -9`:** unserved | 112; **126**; 2 | **1**; 0; 0; 0; 0; 0 |
| … its machines, p90 | **30,000**; **30,000**; 23,628 | **16,812**; 7,682; 11,021; 5,733; 5,868; 6,518 |
| … all calls, p50 | **1,286**; 1,077; 306 | **498**; 133; 141; 65; 73; 153 |
| … all calls, p99 | **30,000**; **30,000**; 26,878 | **21,228**; 9,246; 13,819; 8,455; 6,865; 7,407 |
| … usual again, s, if within 20 | no; no; no | no; no; no; 12; 16; no |
| … machines that moved twice | **6**; 1; 0 | 0; 0; 0; 0; 0; 0 |
| … CPU a call afterwards | **118**; **118**; 94 | **93**; 79; 72; 64; 65; 78 |
| … the busiest host's CPU after 30 s, % | 100; 100; 100 | **100**; 91; 78; 67; 65; **100** |
| **A silent zone:** unserved | **399**; 246; 384 | **165**; 30; 84; 13; 1; 9 |
| … the lost hosts' machines, p90 | 30,000; 30,000; 30,000 | **30,000**; 26,517; **30,000**; 21,383; 12,472; 21,049 |
| … all calls, p50 | 11,810; 2,719; **12,047** | 1,450; 1,312; **1,635**; 313; 482; 712 |
| … all calls, p99 | 30,000; 30,000; 30,000 | **30,000**; **30,000**; **30,000**; 29,520; 19,722; 28,999 |
| … usual again, s, if within 20 | no; no; no | no; no; no; no; no; no |
| … machines that moved twice | 0; **1**; **1** | 0; 0; 0; 0; 0; 0 |
| … CPU a call afterwards | **163**; 119; 154 | **103**; 90; 95; 71; 75; 84 |
| … the busiest host's CPU after 30 s, % | 100; 100; 100 | 100; 100; 100; 100; 100; 100 |
| **Five times the load for 15 s:** unserved | **2,262**; 1,213; 1,498 | **1,183**; 747; 617; 76; 388; 377 |
| … of those due afterwards | **391**; 63; 117 | **49**; 43; 2; 0; 15; 0 |
| … all calls, p50 | **22,916**; 12,090; 14,316 | **7,377**; 6,672; 5,404; 2,953; 3,989; 4,027 |
| … all calls, p99 | 30,000; 30,000; 30,000 | 30,000; 30,000; 30,000; 30,000; 30,000; 30,000 |
| … usual again, s, if within 20 | no; no; no | no; no; no; 18; no; no |
| … machines that moved twice | 0; 0; 0 | 0; **2**; 0; 0; 0; 0 |
| … CPU a call afterwards | **102**; 69; 75 | **72**; 56; 53; 38; 48; 48 |
| … the busiest host's CPU after 30 s, % | 100; 100; 100 | **100**; **100**; **100**; 72; **100**; **100** |

## Where the time goes

These are from the kill's fleet, in milliseconds for each call that was answered. "After the kill" covers 30 s. The other queues, and those shown as 0, had under 0.05 ms. Waits for a disk were not kept.

| | `a353ee4d`, no fault | `3b5dbbb0`, no fault | `a353ee4d`, after the kill | `3b5dbbb0`, after the kill |
| --- | --- | --- | --- | --- |
| The guests' processors ran | 56; 65; 49 | 49; 49; 37; 35; 36; 41 | 84; 87; 72 | 72; 62; 56; 48; 49; 60 |
| … waited for a core | 96; 233; 72 | 101; 59; 38; 32; 38; 48 | 624; 637; 333 | 489; 188; 203; 110; 127; 231 |
| QEMU's first threads ran | 7.3; 8.3; 6.4 | 4.2; 4.1; 3.2; 3.2; 3.2; 3.6 | 11; 11; 8.9 | 5.6; 4.6; 4.4; 3.9; 3.9; 4.6 |
| … waited for a core | 49; 75; 40 | 27; 22; 17; 16; 17; 20 | 169; 162; 107 | 71; 39; 39; 28; 29; 42 |
| The hosts' own threads, which do all the sending, ran | 19; 17; 16 | 14; 14; 12; 13; 12; 13 | 22; 20; 13 | 15; 12; 12; 12; 12; 13 |
| … waited for a core | 62; 85; 54 | 48; 43; 32; 33; 34; 38 | 220; 193; 98 | 116; 59; 58; 47; 47; 65 |
| Requests waited in a host for a busy guest | not reported | 0.8; 0; 0; 0; 0; 0 | not reported | 663; 75; 296; 45; 70; 75 |
| Thaws waited for the scheduler | not reported | 0.3; 0.4; 0.3; 0.3; 0.1; 0.1 | not reported | 0; 0.4; 0.2; 0.1; 0.6; 0.4 |
| Rescues waited for it | not reported | 0; 0; 0; 0; 0; 0 | not reported | 20; 18; 18; 8.9; 8.0; 16 |
| Idle sleeps were put off | not reported | 39; 33; 6.3; 0.3; 1.1; 8.6 | not reported | 33; 32; 49; 47; 43; 41 |

- With no fault the guests' processors take about seven tenths of the new build's CPU, and the hosts' own threads about a quarter. All three kinds of thread run for less than they did, and QEMU's first threads for about half as long.
- After a kill a guest's processor still waits for a core two to seven times as long as it runs. Thaws hardly wait for the scheduler. So the hosts are busy, and do not wait for each other.
- The two kills with a p90 over 10 s are those in which requests waited longest in a host for a busy guest. [The entry on the collapse](../decisions/peak.md#what-holds-a-machine-that-has-stopped-recovering) traces what holds such a guest.
