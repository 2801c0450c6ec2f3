# A sleep that a request abandons, and that is one write

All guests were emulated, with 1 GiB and a Python heap of 100 MB, on Linux 6.18. The builds were debug builds, and the computer's load average was 100 to 280 throughout.
So counts are sound, but times only compare builds that ran side by side. *Before* is `15b7cf28` or a little earlier.

## The problem

An idle sleep shut its machine for 28 ms, and for up to 250 ms after 200 MiB had changed, since it copied every page while the guest was stopped. A request that came then waited for that, and then for a thaw.
The sleep after a tool call took 3 to 6 writes, and a fork's first sleep copied 3 MiB of its parent's pages.

## Copying first

The `Stager` now copies the changed pages while the guest runs and its gate is open, and uploads nothing. A request abandons the sleep at no cost until the gate closes. One that comes later waits for the
rest of the capture, and the guest then runs on with nothing committed. The pages that were copied go with the next capture. Periodic flushes copy first too, and QEMU saves the devices while the last pages are read.

`scripts/bench sleeps --seconds 45 --machines 3`, once, side by side. A read that meets no sleep takes about 11 ms.

| A read just after the idle timeout, ms | Before | After | Samples |
| --- | --- | --- | --- |
| With little changed: p50, p90, slowest | 11.5, 18.5, 81 | 12.2, 22.1, 46 | 41 |
| With 200 MiB changed | 195, 304, 304 | **13.5, 20.1, 20.1** | 7 |

**The target of 8 ms was missed.** `roost_sleep_pause_seconds` averaged 20 to 35 ms in five runs of the reference cycle. A profile of a run of 28 gives about 4 ms to parking and stopping, 3 to the scan, 5 to the last pages,
8 to learning the working set and 4 to taking stock of the frozen guest. By the steps' times in a release build on a quiet computer it should be about 10 ms, which was not measured.

| Option | Outcome |
| --- | --- |
| Drop the capture at the moment that a request comes. | Not built. A guest that is dropped between parking and the finding of its mailbox stays parked for a second. |
| Copy after the sync, so that even less is left. | Not built. A program's timer would more often fall between the sync and the stop, which costs [another sync](recovery-point.md#an-empty-cache). |
| Learn the working set and take stock before the gate closes. | Not built. It is the next 4 ms of a release build. |

## What a sleep costs

| Change | What it gains by itself |
| --- | --- |
| The scan asks which pages are the file's only of those that are not known to be QEMU's own. | That question takes the kernel to each page's descriptor. The walk fell from 12.4% of the host's samples to 2.7%, though there are now two. |
| A page that the last wake wrote too is hashed, and is dropped if it is as it was. | Reads of the cache in a cycle fell from 1,720 and 1,970 to 1,570. We had expected them to halve. It keeps 4,096 hashes at most, where whole pages would take 6 MiB for each paused guest. |
| A sleep of up to 32 MiB is one entry, if it would fit its turn once it had shrunk as the last did. | The sleep after a tool call took 1 entry and not 2.75, and compaction carried 1.0 MB and not 2.6. |
| A fork's first commit gathers nothing, and later ones leave its parent's long reads alone. | In the chunk store's test it uploads under 100 KiB. No real fork was measured. |

| | Before | After | Target | Roofline |
| --- | --- | --- | --- | --- |
| A tool call's sleep: entries and side packs, of 12 | 3.5 | 1.8 | 1. **Missed** | 1 |
| … uploaded | 4.7 MB | 3.6 MB | 3 MB. **Missed** | the pages still in use |
| The reference cycle: uploaded, KiB | 337, 402, 407, 460 | 339, 386, 379, 380 | 150. **Missed** | 80 of new random bytes |
| … the host's CPU, ms | 109, 90, 89 | 121 under a profiler, 94, 90 | 30. **Missed** | 12 |
| … a hot wake, p50 of about 40, ms | 37.2, 32.5, 31.7 | 43.6, 37.3, 35.5 | | |
| One read and a sleep: the host's CPU, ms | 31.0, 30.9 | **43.6, 43.6** | | |
| … a hot wake, p50 of 100, ms | 14.1, 15.6 | 13.7, 15.7 | | |

The roofline of CPU is one scan and 7.5 MiB read once (5 ms), 3.5 MiB hashed, compared and compressed (5 ms), and 40 wake-ups (2 ms). The scan's gain is spent again on copying from a running guest: each protected run
interrupts its processor, and each batch of 64 pages allocated a buffer. A third of the rest is the commit, which looks up and touches every page of the working set to plan a cold wake.

**So a small cycle got dearer.** Keeping that buffer then took it from 43.7 to 38.5 ms, in one pair of runs, which is still a quarter more than before. The next step is to copy nothing ahead
when QEMU's count of page faults shows that little has changed. The reference cycle's slower wake was not traced.

- The side packs are the limiter's test of a link that it has not lately seen, so a busy host should have none.
- A tool call changes 16 MB, mostly in processes that have exited. Linux reports such pages only in blocks of 2 MiB, after 2 s. `init_on_free` would zero them, but also writes all of memory at a boot. It was not tried.
- Compaction carries a third to a half of what a cycle writes. Without that share `51536816` wrote 393 KB before compression, and this build's parent 388, so its 5 to 10% more is within what compaction varies by.
- An idle machine that is awake is still flushed every 30 s. Its memory may be 58 s old at an answer, so it needs more than one write a minute, unless its next request waits for a commit.
