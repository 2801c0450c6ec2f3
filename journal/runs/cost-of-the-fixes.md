# What the fixes cost

`8c13f9e` and `b53ed49a` were timed in turn, three times each, on one otherwise idle virtual machine with 32 AMD EPYC cores and Linux 6.18. Its host has other
tenants, and kept its cores waiting for longer in two runs of `b53ed49a`. Both are release builds, each with its own `roost-test`. The commits after `b53ed49a` change
no wake. Every run is here, in its order, and times are in ms. No probe's answer was wrong or refused.

```sh
ROOST_SECONDS=8 scripts/wakes 1x cold
roost-test bench --json --guest=python --machines 8 --parents 0 --load 8 --seconds 15 --host-arg=--paused-mib=32768
```

| Guest | What | `8c13f9e` | `b53ed49a` |
| --- | --- | --- | --- |
| probe | Warm wake, p50 | 1.89, 2.13, 2.31 | 3.99, 3.89, 3.65 |
| probe | Warm wake, p99 | 3.38, 4.16, 4.17 | 6.31, 6.55, 5.74 |
| probe | The floor | 1.68, 1.82, 1.66 | 1.69, 1.76, 1.63 |
| probe | CPU for a warm wake, with its share of the rest | 11.4, 12.5, 14.0 | 20.9, 19.7, 19.0 |
| probe | Cold wake, p50 | 41.2, 44.1, 41.9 | 47.2, 46.4, 45.1 |
| probe | Cold wake, p99 | 83.5, 84.2, 87.9 | 86.3, 88.1, 85.2 |
| Linux, emulated | Wake, p50, of 13 to 20 wakes | 106, 97, 96 | 354, 326, 319 |
| Linux, emulated | The slowest of those | 164, 151, 142 | 588, 704, 539 |
| Linux, emulated | A request to an awake server, p50 | 22, 36, 21 | 37, 69, 37 |
| Linux, emulated | The host's CPU for a wake | 228, 224, 208 | 561, 594, 559 |
| Linux, emulated | Bucket writes for a sleep | 1.0, 1.0, 1.0 | 1.11, 1.26, 1.23 |

**A probe's warm wake takes nearly twice as long,** and so misses its target of twice the floor. **A Linux wake takes over three times as long on this kernel.**
Which fixes cost that was not measured. [H3](../bugs/H03-killed-host-never-exits.md)'s is a likely one for Linux, since the kernel's reading ahead now waits for each request.
Failovers, volume writes and larger fleets were not timed.

Two earlier attempts gave no figures for the new build, because [its guests hung on that kernel](../bugs/H33-guests-hang-on-an-older-kernel.md). In them `8c13f9e` had
wakes of 110, 109 and 113 ms at p50 with this command, and of 185, 157 and 196 ms in `ROOST_SECONDS=20 scripts/wakes linux-separate`.
