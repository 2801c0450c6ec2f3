# Linux guests

## The reference load, in turn with `ebe6d54`

All guests were emulated, and no answer was wrong. [The earlier page of benchmarks](earlier-figures.md) has
every figure. The runs in turn are in [their record](benchmarks/15-linux.toml), and the others in
[linux.tsv](linux.tsv). The build is `ca8f602`, on a quiet computer with 32 AMD cores and Linux 6.18.
**Its first run of three was stopped after 800 s, and gave nothing.** The others took 617 and 637 s.

| | `ebe6d54` | `ca8f602` | Target |
| --- | --- | --- | --- |
| Awake p50, ms | 25, 27, 25 | 26, 21 | no worse: met |
| Awake p99, ms | 121, 150, 128 | 277, 114 | no worse: **missed** once |
| Wake p50, ms | 490, 513, 479 | 120, 112 | 2 times awake: **missed**, at 4.7 and 5.2 |
| Wake p99, ms | 1,433, 1,231, 733 | 387, 364 | 3 times awake: 1.4, and **missed** at 3.2 |
| The same with a quarter of the budget | | 3,741, 6,548 | no worse: **missed** |
| The same with none | | 5,907, and 123 requests never served | no worse: **missed** |
| A paused guest, MiB | | 98, 99 | 64: **missed** |
| CPU for a wake and its sleep, ms | 924, 914, 918 | 308, 394 | a quarter: **missed** |
| Writes for a sleep | 1.50, 1.73, 1.46 | 1.26, 1.42 | 1.2: **missed** |
| Bytes written over those changed | 1.22, 1.26, 1.24 | 1.45, 1.44 | 2: met, over 860 sleeps |
| Bytes stored over live | | 1.28, and 1.44 in the last stage | 2: met, but not seen to level off |
| A commit of SQLite, in bucket writes | 2.11, 2.34, 2.45 | 1.17, 1.18 | 1.3: met |

**The same row gives very different figures on two computers.** With `linux-4-gib`, a paused QEMU took
90 MiB here, and a thaw 133 ms. On a busy computer with Intel cores and Linux 7.3, where
[the paused tier was tuned](../decisions/paused-memory.md), they were 51 MiB and 61 ms. The extra
memory is mostly mapped file pages, of which there are some 40 MiB here. The kernel is the likelier
cause, but that was not shown. Neither the number of machines nor the cache explains it: with a cache
of 16 GiB, `20b8a6f` still thawed in 125 ms.

**The smaller budgets were measured under worse conditions than the baseline.** They were later stages
of one fleet, after a restart that emptied the host's cache, and the bucket had grown from 5 GiB to 8
and 10, against a cache of 4. So no restore was warm, and a wake read 66 to 115 MiB on average. The
baseline had 4 GiB of data and read next to nothing. We had guessed that one wake of each machine would
refill the cache. These rows show a real collapse, but not what a warm restore costs.

**Eight cores** carried at most 8.5, 10.5 and 10 wakes a second on `ebe6d54`. On the Intel computer,
with 240 machines, `caf76f1` carried 50, 61 and 52, at 105 to 120 ms of CPU each. That is not a
comparison in turn, and the CPU for a wake on the first computer suggests only 20 to 26, short of the
target of 32. Beyond what the cores carried, requests waited for
seconds and few were refused. The count of answers a second hides this, since most of them then went to
guests that had not yet been able to sleep.

## A small guest against QEMU alone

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

## First wakes of 300 forks of 4 GiB

One such fork had once given no 200 within 30 s. With format 6, on 28 cores and a bucket of 25 and 50 ms, 300 forks of a Python server were first woken 16 at a time on two hosts.
All answered their first request, in 1.5 s at p50 and 2.2 s at worst. It was one run, with emulated guests, so the fault is neither reproduced nor explained.
