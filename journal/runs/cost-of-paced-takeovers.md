# What wakes cost after takeovers were paced

A paused Linux machine answers in 30.0 ms at p50, against 27.9 on `4f9b157d`. **An awake request's p99 rose from 30 to 117 ms.**
A dead host's machines wait 212 ms at p50, against 179. **In one run on a starved computer they waited 4.9 s.**
No answer was wrong, no call failed, no lease was lost, and every request was served.

## Method

`4f9b157d` and `a7dee361` ran in turn, three times each and the old one first. The kind of computer, the build and the commands were
[as before](cost-of-reasons-to-run.md#method): the phase `hot` with 48 machines, then the probes' rows `64-mib` and `crash`.

## Every run

A cell has the three runs in order. Times are in ms unless the row names a unit.

| What | `4f9b157d` | `a7dee361` |
| --- | --- | --- |
| **Linux: hot wake,** p50, of 146 to 153 | 29.4, 27.9, 26.3 | 31.8, 27.5, 30.0 |
| p99 | 94.9, 210, 236 | 213, 254, 212 |
| QEMU alone, thawed, p50 | 20.0, 20.1, 23.2 | 25.1, 20.5, 25.3 |
| The wake over that | 1.47, 1.39, 1.13 | 1.27, 1.35, 1.19 |
| **Awake request,** p50, of 1,314 to 1,377 | 15.9, 15.7, 15.0 | 23.9, 19.8, 22.2 |
| p99 | 29.0, 31.0, 30.0 | 191, 68.2, 117 |
| QEMU alone, awake, p50 | 18.0, 17.0, 16.9 | 20.2, 16.0, 19.0 |
| The request over that | 0.88, 0.93, 0.89 | 1.18, 1.23, 1.17 |
| QEMU alone, awake, p99 | 39.8, 36.0, 35.9 | 47.4, 34.2, 37.7 |
| A cycle of ten requests: QEMU's CPU | 211, 211, 224 | 360, 296, 322 |
| The host's CPU | 62.6, 66.7, 83.4 | 69.3, 72.0, 74.6 |
| KiB uploaded | 291, 335, 1,748 | 264, 412, 430 |
| **Probes, `64-mib`: warm wake,** p50, of 1,121 to 1,244 | 2.41, 2.29, 2.17 | 2.52, 25.2, 2.29 |
| p99 | 5.25, 4.18, 4.22 | 4.76, 115, 4.36 |
| The floor | 1.66, 2.01, 1.42 | 1.80, 2.47, 1.86 |
| CPU for a wake | 11.6, 11.5, 10.7 | 13.2, 19.7, 11.4 |
| **Probes, `crash`: the dead host's machines,** p50 | 179, 170, 189 | 210, 4,909, 212 |
| p99 | 529, 592, 533 | 596, 10,946, 573 |
| The slowest | 642, 852, 658 | 740, 13,670, 798 |
| The number of waits | 487, 399, 415 | 546, 2,079, 406 |
| Refusals | 51, 46, 44 | 71, 17,166, 41 |
| Other wakes' p99 afterwards | 6.25, 5.33, 4.69 | 5.12, 11,029, 5.20 |
| CPU-seconds that the hypervisor withheld | 78, 13, 1,975 | 65, 895, 26 |

## What can be told from noise

- **Awake requests are slower:** 22.2 ms at p50 against 15.7, and 117 at p99 against 30. The ranges do not overlap, even over QEMU alone.
  One new run misses the target of 1.2 times its wait. `b49efc79` had such a tail too, and these runs do not trace it.
- **Guests use more CPU:** 322 ms for a cycle against 211.

## What cannot

- **In the second new run, warm wakes took ten times as long, and after the crash other hosts' machines waited for seconds too.**
  The hypervisor withheld 895 CPU-seconds during that run, which is the likely cause. That is not proven, and the run was not repeated.
  The next old run lost even more, and its probes were as usual. The loss is known only for a whole run, so it may have come before them.
  These runs cannot say whether the new build bears a shortage of CPU worse than the old.
- **A failover may be about 30 ms slower at p50.** Both quiet new runs were slower than every old one. But two crashes are few, and the old build
  [has given 208](cost-of-private-connections.md#every-run). Their p99 overlaps the old build's.
- Hot wakes, the host's CPU and the quiet runs' warm wakes have overlapping ranges.

## What was not timed

- The wake of a Linux machine with no idle timeout, which waits for [a write to the bucket](../bugs/P825-crashed-guest-that-must-run-is-left-asleep.md).
- Cold wakes apart from a failover, and so [the limit on their number](../bugs/P1200-small-wakes-swamp-a-bucket.md).
- A mass rescue, for which takeovers are paced. Only one host dies here.
- Output over HTTP/2, and KVM.
- Later fixes. `7687cdb0` and `daece67e` change how a wake is recorded and when a service is looked for.

The builds differ by many fixes, including private connections, and none was timed alone.
