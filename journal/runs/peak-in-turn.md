# The peak load, in turn with `51536816`

`51536816` and `8bb18f86` ran alternately, three times each, as release builds on a virtual machine with 32 AMD EPYC cores that ran nothing else. All guests were emulated.
Every call of a Linux fleet was judged, and **no answer was wrong.**

**The new build is clearly better only in an outage of the bucket. After a killed host or a silent zone it was worse,** and in two runs of three it was also slower with no fault.
The simulator had foretold the opposite. The causes were not traced. Later commits changed the shedding of machines, the heirs of moves and the guests' limit, and these runs have not been repeated on them.

Each run had four fleets side by side, on 8 cores each with `taskset`, and was interrupted after 345 s. All used the scripts of `8bb18f86`:

```sh
bench="scripts/bench --binary $ROOST --parents 6 --heap-mb 16 --rate 46"
$bench --faults roll --seconds 10 --after-s 15 --longest-s 15
$bench --faults zone --seconds 24 --longest-s 45
$bench --faults surge outage --seconds 24 --longest-s 45
$bench --faults kill --seconds 24 --longest-s 30
```

A cell has the three runs in order. Waits are in milliseconds, and an unserved call counts as 30,000. A dash means that the run ended before that figure.
**The first run of `51536816` was disturbed,** and says nothing of that build: its virtual processors waited 477 s for real ones, against under 7 s in the other runs.

| What | `51536816` | `8bb18f86` | Samples |
| --- | --- | --- | --- |
| **No fault:** CPU in the roll's fleet, % | 86, 55, 54 | 50, 67, 72 | 457 |
| … in the zone's | –, 58, 56 | 50, 88, 70 | 1,086 |
| … in the surge's | 90, 64, 57 | 58, 73, 61 | 1,086 |
| … in the kill's | 90, 60, 55 | 57, 67, 75 | 1,020 |
| … wakes among the calls there, % | 17, 37, 38 | 33, 19, 21 | 1,020 |
| … p50 there | 3,511, 82, 59 | 57, 110, 147 | 1,020 |
| … p99 there | 30,000, 563, 921 | 1,880, 4,403, 14,331 | 1,020 |
| … unserved there | 204, 0, 0 | 0, 0, 6 | 1,020 |
| … p99 in the zone's fleet | –, 723, 643 | 328, 21,789, 4,871 | 1,086 |
| … p99 in the surge's fleet | 30,000, 1,513, 672 | 1,246, 4,771, 570 | 1,086 |
| **`kill -9`:** unserved | 519, 0, 0 | 28, 262, 103 | 1,359 |
| … its machines, p50 | 30,000, 611, 3,526 | 8,661, 30,000, 24,011 | 76 to 277 |
| … its machines, p90 | 30,000, 4,187, 14,902 | 30,000, 30,000, 30,000 | 76 to 277 |
| … the others, p90 | 30,000, 969, 3,615 | 1,593, 30,000, 5,791 | over 1,000 |
| … the others, p99 | 30,000, 3,302, 22,585 | 14,915, 30,000, 21,920 | over 1,000 |
| … machines that moved twice | 0, 0, 0 | 1, 18, 0 | 72 |
| … usual again, s, if within 30 | no, 28, no | no, no, no | |
| **Silent zone:** unserved | –, 109, 130 | 177, 336, 251 | 1,329 |
| … its machines, p50 (p90 was always 30,000) | –, 3,525, 3,356 | 3,882, 13,743, 22,213 | 1,104 |
| … the others, p90 | –, 16,876, 26,702 | 4,489, 30,000, 21,174 | |
| **Surge, five times for 15 s:** unserved | 2,843, 1,561, 1,055 | 939, 2,002, 1,346 | 4,711 |
| … goodput during it, calls a second | 56, 70, 75 | 87, 45, 69 | |
| … the best goodput | 69, 116, 105 | 117, 85, 82 | |
| … usual again within 45 s | no, no, no | no, no, no | |
| **Outage of 30 s:** unserved, all of them due during it | –, –, 152 | 4, –, 5 | 2,697 |
| … p90 | –, –, 26,122 | 289, –, 202 | 2,697 |
| … p99 | –, –, 30,000 | 11,487, –, 1,268 | 2,697 |
| … usual again, s | –, –, 29 | 3, –, 3 | |
| **Rolling restart:** lasted, s | –, 170, 173 | –, –, – | |
| … unserved | –, 1,044, 605 | –, –, – | 8,593 |
| … machines that moved twice | –, 64, 62 | –, –, – | 72 |

- The script waits for every host of the new build to be `settled` before it restarts the next. **No such restart ended within its run,** so there are no figures for it.
- After a silent zone no fleet was as usual within 45 s, but for the second run of the new build, whose usual p99 was already 22 s.
- Where the new build used more CPU with no fault, fewer of its calls were wakes, so its idle sleeps [were being put off](../decisions/cpu-scheduler.md). Whether that is a cause or an effect is not known.
  A guest that stays awake may cost more than the simulator charges, which would keep the cores full and the sleeps put off. Moves by pressure and the guests' limit are the other suspects.

## Switching off the suspects

**The slowness with no fault did not recur at `8dfb81b3`, so its cause is still not known.** After a kill, the killed host's machines were served sooner without the guests' limit, in all three runs.

A release build of `8dfb81b3` had a patch, not kept, by which environment variables switched off four things:

- **S,** the delay of idle sleeps: `patience` in `await_cpu_for_sleep` was zero.
- **L,** the guests' limit: `has_room` in `guest_limit.rs` was always true.
- **M,** shedding: `room_elsewhere` was empty.
- **C,** the spare connection: `open_ahead` was not called.

The computer was of the same kind, and guests were emulated. Each of three runs had four fleets side by side, on 8 cores each, and the fleets changed cores between runs. No answer was wrong.

```sh
scripts/bench --parents 4 --heap-mb 16 --rate 46 --faults kill --seconds 24 --after-s 20 --longest-s 20
```

| What | As it is | S off | L off | All four off |
| --- | --- | --- | --- | --- |
| **No fault** (1,044 to 1,179 calls, all served): CPU, % | 53, 49, 51 | 60, 61, 47 | 56, 50, 50 | 57, 51, 51 |
| … wakes, % | 36, 38, 37 | 37, 32, 38 | 36, 38, 38 | 37, 35, 37 |
| … p50 | 53, 46, 50 | 66, 80, 38 | 57, 48, 45 | 60, 50, 51 |
| … p99 | 355, 329, 299 | 4,821, 3,451, 337 | 388, 356, 330 | 982, 609, 398 |
| **`kill -9`** (875 to 963 calls): unserved | 0, 0, 0 | 0, 4, 0 | 0, 0, 0 | 0, 0, 0 |
| … its machines (136 to 162 calls), p50 | 814, 779, 2,841 | 1,903, 3,828, 7,178 | 105, 233, 1,724 | 1,434, 4,394, 1,653 |
| … its machines, p90 | 8,326, 6,910, 16,598 | 13,723, 26,779, 19,625 | 1,553, 2,112, 7,828 | 14,681, 14,843, 12,369 |
| … the others, p90 | 367, 418, 864 | 508, 788, 1,008 | 285, 402, 1,339 | 809, 1,056, 1,206 |
| … machines that moved twice, of 72 | 2, 2, 1 | 1, 0, 1 | 1, 0, 1 | 0, 0, 0 |
| … usual again, s, if within 20 | 16, no, no | 5, no, no | no, no, no | no, no, no |

- **The delay of sleeps seems to help.** With only S off, the waits after a kill in this table were longer in every run.
- **The guests' limit is the best suspect after a kill.** But the ranges overlap, and the fleet with all four off, which also had no limit, was slower than the unchanged one in two runs of three.
- **These runs do not show that the regression is mended.** Neither `51536816` nor `8bb18f86` ran here. There were four parents and not six, the fleets beside had other work, and the unchanged fleet used only about 51% of its CPU, which is below the peak load.
- M and C were not switched off alone, and no zone fell silent. No count of the hosts confirmed that a switch took effect.

## A flood of creates

After the kill, a probe host on one of those cores was offered creates for 15 s, beside ten small wakes a second. The other fleets were still running. One Python process made the load, and 7,000 a second is about its limit.

| | `51536816` | `8bb18f86` |
| --- | --- | --- |
| Offered 2,000 a second: made a second | 169, 1,384, 990 | 1,410, 1,055, 1,105 |
| … wakes not served | none | none |
| Offered 7,000: made a second | –, 330, 84 | 204, 129, 597 |
| … wakes not served | –, 0 of 108, 0 of 88 | 13 of 13, 8 of 17, 0 of 110 |

So the new build made 14, 12 and 54% of its best, where 80% was wanted. In its first two runs the client sent only a sixth of its wakes, so the client was overloaded too.

## The CPU's scheduler alone

These ran earlier, with development builds on a very busy computer. The scheduler was an early version, without the guests' limit or paced moves. Each figure is of one run, at a rate that kept the cores 61 to 63% busy.

| `scripts/bench --parents 3 --heap-mb 16 --faults kill` | Without | With |
| --- | --- | --- |
| Calls a second | 45.5 | 39.9 |
| Unserved | 3 of 665 | 0 of 583 |
| Its machines, p50 and p90 | 8,038 and 24,393 | 8,701 and 25,460 |
| The others, p50 and p90 | 1,382 and 12,944 | 354 and 5,880 |

The trial `stampede`, at `--scale 0.2` on three cores, failed every time, so it is not in CI. Other wakes' p99 was 5 to 10 ms before it. During it that was 47, 112, 41 and 79 ms without the scheduler,
and 78 and 84 ms with it, the second with a pace that could not grow.
