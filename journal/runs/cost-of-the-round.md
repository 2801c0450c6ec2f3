# What the round's fixes cost

**A request to an awake Linux server takes 20.0 ms at p50, against 15.3 on `4f9b157d`. Its p99 rose from 29 to 93 ms.**
No slowing of hot wakes, of probes' warm wakes or of a failover can be told from noise.
No answer was wrong, no call failed, and every request was served. The probes' hosts lost no lease.

## Method

`4f9b157d` and `bd7104ed` ran in turn, three times each and the old one first. The kind of computer, the build and the commands were
[as before](cost-of-reasons-to-run.md#method): the phase `hot` with 48 machines for 20 s, then the probes' rows `64-mib` and `crash`.
**QEMU emulated the Linux guests.** No run was left out or repeated.

## Every run

A cell has the three runs in order. Times are in ms unless the row names a unit. Below 100 samples, p99 is the slowest one.

| What | `4f9b157d` | `bd7104ed` |
| --- | --- | --- |
| **Linux: hot wake,** p50, of 147 to 152 | 25.7, 27.3, 24.6 | 31.1, 26.0, 25.9 |
| p99 | 181.5, 252.2, 80.1 | 284.4, 199.5, 276.5 |
| QEMU alone, thawed, p50, of 19 to 23 | 20.9, 26.5, 18.2 | 26.0, 19.3, 19.6 |
| The wake over that | 1.23, 1.03, 1.35 | 1.20, 1.35, 1.32 |
| QEMU alone, thawed, p99 | 46.1, 60.5, 47.9 | 62.2, 53.8, 72.1 |
| **Awake request,** p50, of 1,323 to 1,368 | 15.0, 15.7, 15.3 | 22.9, 20.0, 19.4 |
| p99 | 26.4, 32.0, 29.0 | 134.0, 93.2, 45.1 |
| QEMU alone, awake, p50 | 14.7, 17.8, 15.3 | 18.1, 16.3, 15.3 |
| The request over that | 1.02, 0.88, 1.00 | 1.27, 1.23, 1.27 |
| QEMU alone, awake, p99 | 28.5, 37.5, 29.0 | 40.6, 29.9, 28.5 |
| A cycle of ten requests: QEMU's CPU | 198, 225, 193 | 321, 289, 275 |
| The host's CPU | 64.4, 61.2, 57.4 | 68.5, 66.6, 65.7 |
| KiB uploaded | 344, 249, 281 | 285, 284, 321 |
| **Probes, `64-mib`: warm wake,** p50, of 1,159 to 1,231 | 2.19, 2.21, 1.84 | 2.12, 2.06, 2.09 |
| p99 | 4.19, 4.33, 3.83 | 4.01, 3.81, 3.85 |
| The floor | 1.66, 1.61, 1.24 | 1.42, 1.40, 1.54 |
| CPU for a wake | 10.8, 11.1, 9.5 | 10.7, 10.4, 10.8 |
| **Probes, `crash`: the dead host's machines,** p50 | 187, 198, 204 | 204, 203, 188 |
| p99 | 532, 626, 547 | 650, 546, 640 |
| The slowest | 662, 715, 648 | 733, 665, 818 |
| The number of waits | 668, 438, 390 | 363, 405, 532 |
| Refusals | 103, 44, 44 | 39, 47, 49 |
| Other wakes' p99 afterwards | 5.42, 4.74, 4.47 | 4.77, 4.40, 4.38 |
| CPU-seconds that the hypervisor withheld: in `hot`, with its set-up | 23, 82, 17 | 29, 3, 14 |
| In `64-mib` | 0, 0, 0 | 0, 0, 0 |
| In `crash` | 21, 2, 1 | 1, 4, 1 |

## What can be told from noise

- **Awake requests are slower,** by about 30% at p50, and their p99 is three times what it was. The ranges do not overlap, even over QEMU alone.
  Every new run **misses [the target](linux-wakes.md) of 1.2 times QEMU's wait,** and every old one met it.
- **Guests use more CPU:** 289 ms for a cycle against 198.

[Private connections](cost-of-private-connections.md) are the likely cause of the rise at p50 and in CPU. The tail's cause has not been traced.
The builds differ by many fixes, and none was timed alone.

## What cannot

- **A hot wake's p99 may be worse.** Its median is 276 ms against 182, and it was higher in two pairs of the three. But the ranges overlap,
  a p99 of 150 waits is the second slowest, and the old build [has given 307](cost-of-reasons-to-run.md#every-run). The p50 is 26.0 against 25.7.
- **A failover's p99 may be worse:** 640 ms against 547. The ranges overlap, and three crashes are few.
  The p50 is 203 against 198, so the rise of 30 ms [in the last runs](cost-of-paced-takeovers.md) did not come back.
- The host used 66.6 ms of CPU for a cycle against 61.2. The ranges are only just apart, and the old build [has given 83](cost-of-paced-takeovers.md#every-run).
- Probes' warm wakes took 2.09 ms at p50 against 2.19, which is no gain: the ranges overlap.
- The waits of seconds [in one starved run of `a7dee361`](cost-of-paced-takeovers.md#what-cannot) did not come back. But no run here was starved like that one,
  so it is still unknown whether the new build bears a shortage of CPU worse than the old.

## What was not timed

- A restart in place, a drain, a move, a silent host and a mass rescue.
- Warm and cold wakes of Linux machines, their failover, and probes' cold wakes apart from a failover.
- The wake of a Linux machine with no idle timeout, which waits for [a write to the bucket](../bugs/P825-crashed-guest-that-must-run-is-left-asleep.md).
- A busy server's capacity, volumes, commands, files, tunnels, and requests with a project's token.
- KVM, and Amazon's S3.
- The fixes after `bd7104ed`. Of those, `35ff9ee8` changes the metering of usage and the connections between hosts.
