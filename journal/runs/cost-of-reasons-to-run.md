# What wakes cost after the fixes to reasons to run

A paused Linux machine answers in 34.3 ms at p50, against 26.6 on `4f9b157d`. **An awake request's p99 rose from 30 to 175 ms.**
No answer was wrong, no call failed, and every request was served.

## Method

`4f9b157d` and `b49efc79` ran in turn, three times each and the old one first. The kind of computer, the build and the environment were
[as before](cost-of-private-connections.md#method), but no backlog ran. One run was:

```sh
taskset -c 0-27 scripts/bench-wakes --machines 48 --seconds 20 --phases hot
for row in 64-mib crash; do
    ROOST_ACCEL=tcg ROOST_SCRATCH=/dev/shm ROOST_SECONDS=8 ROOST_WARM_UP_S=2 taskset -c 0-27 scripts/wakes $row
done
```

## Every run

A cell has the three runs in order. Times are in ms unless the row names a unit.

| What | `4f9b157d` | `b49efc79` |
| --- | --- | --- |
| **Linux: hot wake,** p50, of 145 to 155 | 26.6, 26.9, 21.4 | 34.3, 37.7, 28.5 |
| p99 | 286, 230, 307 | 261, 323, 232 |
| QEMU alone, thawed, p50 | 22.1, 21.4, 20.8 | 29.1, 31.5, 22.3 |
| The wake over that | 1.20, 1.26, 1.03 | 1.18, 1.20, 1.28 |
| **Awake request,** p50, of 1,305 to 1,395 | 15.0, 14.7, 12.7 | 26.9, 29.4, 19.2 |
| p99 | 31.9, 29.9, 25.4 | 177, 171, 175 |
| QEMU alone, awake, p50 | 15.8, 15.5, 12.9 | 20.9, 25.5, 15.4 |
| The request over that | 0.95, 0.95, 0.98 | 1.29, 1.16, 1.24 |
| QEMU alone, awake, p99 | 36.7, 32.6, 29.6 | 41.4, 53.7, 37.2 |
| A cycle of ten requests: QEMU's CPU | 206, 199, 178 | 369, 407, 298 |
| The host's CPU | 64.9, 62.6, 58.9 | 79.1, 80.6, 67.1 |
| KiB uploaded | 310, 306, 316 | 310, 260, 434 |
| **Probes, `64-mib`: warm wake,** p50, of 1,132 to 1,249 | 2.15, 2.15, 2.35 | 2.48, 2.50, 2.39 |
| p99 | 4.01, 4.29, 4.70 | 5.01, 5.06, 4.46 |
| The floor | 1.56, 1.76, 1.42 | 1.56, 2.10, 1.40 |
| CPU for a wake | 10.6, 10.4, 11.8 | 12.6, 12.5, 11.9 |
| **Probes, `crash`: the dead host's machines,** p50, of 416 to 517 | 199, 186, 190 | 204, 193, 202 |
| p99 | 727, 495, 649 | 642, 644, 604 |
| The slowest | 814, 681, 801 | 887, 657, 692 |
| Refusals | 71, 38, 46 | 56, 32, 43 |
| Other wakes' p99 afterwards | 11.3, 4.71, 5.07 | 6.24, 4.38, 6.47 |
| CPU-seconds that the hypervisor withheld | 16, 46, 7 | 19, 116, 17 |

## What can be told from noise

- **Awake requests are slower,** even over QEMU alone, and two new runs miss the target of 1.2 times its wait. Their p99 is nearly six times what it was.
  The earlier runs, of `7e4398a8` with 24 machines, had no such tail. Its cause was not traced.
- **Guests use more CPU:** 369 ms for a cycle against 199. The host uses 79 against 63.

## What cannot

- **A hot wake's p50 was higher in every new run, but so was that of QEMU alone beside it.** The multiples overlap, and so does p99.
- Probes' warm wakes took 2.48 ms at p50 against 2.15. The ranges are only just apart, and overlap as multiples of the floor. A failover's ranges overlap.
- **The write to the bucket that [P825](../bugs/P825-crashed-guest-that-must-run-is-left-asleep.md) added was not timed.** Only a request that wakes a Linux machine with no idle timeout waits for it.
  These machines have a timeout of 2 s while they are timed.
- Nor were [the checks of older derived tokens](../bugs/S846-old-builds-tokens-outlive-their-source.md), since these requests carry the operator's token.

The builds differ by many fixes, including private connections, and none was timed alone. KVM and cold wakes were not timed.
