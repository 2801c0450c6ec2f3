# Linux guests against QEMU alone

*This was once part of the guide to Linux machines, and is kept as it was. [The benchmarks](../../docs/benchmarks.md) have the latest figures.*

`scripts/bench-linux` runs one host and a bucket with S3's delays (reads 25 ms, writes 50 ms), and a
256 MiB guest that serves HTTP from Python. In alternate rounds QEMU alone resumes the same kernel,
packages and server from local files; it does not set its guest's clock or reseed it.

Give it a second binary, and that is timed in turn as well: `scripts/bench-linux 7 ../old/target/release/roost`.
`ea8e327` has no Linux guests, so the older build here is `56ce428`.

Three runs on a quiet 32-core machine, cut short to 7 rounds, 6 creates in a row and one boot. Each cell
has the three medians. Bold figures miss their targets.

| | target | `68f8921` | `56ce428` |
| --- | --- | --- | --- |
| QEMU alone, ms | | 232, 217, 233 | the same |
| warm wake, ms | QEMU alone | 216, **223**, **253** | **255**, **232**, **265** |
| cold wake, ms | QEMU alone + 200 | 369, 370, 381 | 413, 390, 426 |
| create to first command, ms | 2 × warm | 259, 229, 198 | **572**, **619**, **700** |
| the same, one straight after another | 2 × warm | **506**, 389, 475 | **576**, **642**, **602** |
| the same, with a cold boot | | 3,495, 3,440, 3,149 | 4,813, 4,733, 4,582 |
| KiB changed in a wake | | 1,184, 1,156, 1,104 | 1,196, 1,196, 1,172 |
| KiB uploaded by its sleep | 2 × changed | 356, 356, 357 | 1,217, 1,229, 1,177 |
| KiB uploaded by a first sleep, for 1,500 changed | 2 × changed | 290, 289, 295 | 1,409, 1,417, 1,369 |
| MiB read during a cold wake | | 63, 61, 62 | 121, 124, 121 |
| the host's CPU for a warm wake and its sleep, ms | | 140, 130, 150 | 120, 120, 130 |
| the same for a cold one | | 460, 440, 450 | 370, 340, 360 |
| QEMU's CPU for a warm one, ms | | 280, 280, 340 | 290, 280, 320 |

**A warm wake is level with QEMU alone, and missed it in two runs of three.** Nearly all of either is the
translation of the guest's code; [the journal](../decisions/linux-guests.md) has the profile. The host takes more CPU than before.
One sleep in each run compacted and uploaded 12 MiB, which made the mean 2.1 MiB. The older build does
that too, with 22 MiB, but not within these rounds. Changed pages are those whose hash changed.

Two runs of 12 rounds at load averages of 125 and 83 gave warm wakes of 210 and 207 ms, against 216 and 219 before
and 246 and 250 for QEMU alone. Cold wakes were no faster there: 415 and 371, against 369 and 371.

**On an overloaded host, a rescue that needs an emulated boot is later than the 10 s that are promised:** up to
17 s in [the trials](trials.md). Its requests are refused as retryable meanwhile. A guest that has used 10 s of CPU since it
woke gives way to newer ones, which [about halves](../decisions/linux-guests.md#booting) a boot among busy guests. It does nothing about other programs.

Machines of `base` share its 174 MiB in the bucket, and its 322 MiB in a host's cache. They share no guest
memory while they run: with twenty running, each QEMU took 53 MiB (PSS).
