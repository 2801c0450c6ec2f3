# CPU in the host's own process

All guests were emulated, with 1 GiB, on Linux 7.3. Nothing ran under KVM. **The computer was busy,** with a load average of 15 to 150 on 32 cores, and the
same build's times varied by a third from run to run. So builds ran side by side, and each change's own gain is read from profiles, or from counts. *Before* is `30c07aba`.

One host had one core and 12 forks of two parents of `scripts/bench`, with heaps of 16 MB: a sixth of the peak. A *cycle* is a thaw, one request and a sleep with its commit.
A *restore* includes its first answer and its first sleep. The builds had `opt-level = 2` and no LTO. `perf` sampled the host alone, with stacks.

## The problem

At the peak a quarter of a call's CPU was the host's own process, and a cold wake cost it more than the guest's emulator. None of that would go under KVM.

We expected hashing and system calls to lead, and **they did not.** Two thirds of a cycle were in user space, and BLAKE3 was a twentieth. The emulator empties the processor's caches
between any two things that the host does, so each search of a table waits for memory: 150 to 280 ns for one chunk of the cache's index. A cycle changed 440 pages,
but looked up thousands of hot ones three times over, and read and parsed over 200 nodes of the page map again.

## The host's CPU, in ms

Each pair ran at the same time, on two cores, and the second pair had them the other way round. The figure in brackets is the host's CPU over its guests', which takes out some of the computer's speed.

| | Limit (estimated) | Before | After |
| --- | --- | --- | --- |
| A cycle | 7: one scan, 3 MiB read and hashed, 1.7 MiB compared with bases, 0.5 MiB compressed, one write, and 40 wake-ups | 42.5 (0.69), 57.3 (0.61) | **34.4 (0.51), 36.0 (0.46)** |
| … on a quieter computer, with the first five changes below | | 41.3 (0.82) | 27.5 (0.63) |
| A request to an awake guest, with its faults | 0.3: some 20 calls | 4.8, 6.1, with 42 and 22 faults | 2.5, 5.5, with 7 and 17 |
| A warm restore | 45: 20 MiB read, hashed and installed, and a first sleep | 312 (0.37), 258 (0.34) | **186 (0.26), 192 (0.26)** |
| A cold restore of a fork, which reads 14 MiB | 70 | 342 (0.43), 320 (0.44) | 253 (0.34), 225 (0.41) |
| A cold restore of a machine that shares nothing, which reads 165 MiB | 350: 1.8 for each MiB that is received, unpacked, hashed and cached | 1,235 (1.68), 1,221 (1.64) | 797 (1.30), 1,132 (1.31) |
| A call of the peak's mix | 2 | 15.0, 15.5 | 14.4, 15.0 |
| … its share of sleeps | | 0.06, 0.11 | 0.06, 0.26 |
| … on a quieter computer, with the first five changes | | 19.2, with 0.34 sleeps | 16.0, with 0.29 |
| An idle second, with 12 paused guests | 1 | 7.8, 12.5 | 7.6, 12.7 |

**Every limit is missed, by a factor of two or more.** The peak's row shows little, since a host with more room sleeps more often, and one core was too slow for this rate on a busy computer.
An awake guest's flush was not timed apart from its requests, and a move was not measured. Both run the code of a cycle and of a restore.

One run of `scripts/bench --rate 52 --faults kill`, with these changes but before those to the guest's timers, had no wrong answer in 5,146. Its p99 was 3.3 s with no fault, and the kill left 38 calls unserved. It had no run beside it.

## What each change gained by itself

These are the samples under each function, in ms, on a run in which a cycle took 49 before and 26 after.

| Change | Before | After | It costs |
| --- | --- | --- | --- |
| **The working set is learnt and gathered at one capture in four,** or sooner if an eighth of it is new. A commit in between looks up only what changed, and adds its pack to a cold wake's reads. | 14.4 a cycle for preparing the commit, learning, and touching the cache | 4.8, with the next two rows | Up to four more reads in a cold wake's one round: 16 where it was 12, in the chunk store's test. That test uploads no more. |
| **A guest that stays in memory keeps its parsed page map,** up to 1,024 nodes and not 256. The old limit was below one machine's map, so a restore evicted nodes that it needed again. | 3.1 a cycle; 19 a restore; 900 reads of the cache a cycle | 0.5; 4; 680 | About 2.5 MiB for each guest. A paused guest is charged for that, and a trim drops it. |
| A set of pages has blocks of 512 and not 64. | 0.8 a cycle for taking stock; 0.9 for one lesson | 0.3; 0.6 | |
| **A few changed pages are not copied ahead.** QEMU's count of page faults tells that without a scan. | two scans, 2.7; 890 pages read | one, 1.1; 770 | The stopped guest has up to 8 MiB to copy: some 2 ms more for a cycle's, which the rows above take back. |
| Pages are read with `process_vm_readv`, 64 at a call. | 2.0, with a call for each run | 0.8 | |
| **No page of a working set is left out to be sampled.** That rule dated from when the kernel mapped a page's neighbours too, which the tracking of writes has ended. | 460 to 480 faults a cold restore | 250 to 260, each of which costs the host 80 µs, and QEMU some too | 400 more pages are installed, at 8 µs each. |
| A working set is installed 256 pages at a time, and not 16 runs. | 3.7 a restore to hand groups to another thread | A tenth as many groups | |
| A read in the background is unpacked, hashed and cached 1 MiB at a time. | 105 in page faults under decompression, for 165 MiB | 31 | A background reader that needs the bytes cannot join it. |
| A read's pieces are joined as they come, and the allocator uses blocks of up to 16 MiB again. | 131 in `recvfrom`; 60 in `madvise` | 88; 17 | **The join's own faults stayed,** at about 100. |
| The cache's index is asked about 256 chunks under one lock. A host with one core pins no thread. | 18 for 165 MiB; 1.8 a restore | under 12; none | |

With one of the first, second and fourth switched off, a cycle took 0.58, 0.56 and 0.57 of its guest's CPU, against 0.54 with all three, and 0.72 to 0.80 before. Those are single runs, and within the noise of each other.

## What failed, or was not built

| Option | Outcome |
| --- | --- |
| The allocator keeps freed memory for 5 or 10 s, and not 1. | Page faults fell from 1.4 to 0.7 ms a call, and the host held 8 to 34 MB more. Not kept: a host that is short of memory counts on getting a capture's copy back at once. |
| We took jemalloc's `calloc` for the cause of the faults. | Its source shows that it clears memory by hand below 8 MiB. The cause was that every block of 8 MiB, which is a side pack, came from an arena that keeps nothing. |
| Scan and protect in one call. | Not built. It would save 0.5 ms a cycle. But the kernel then has KVM drop its page tables for the whole range, and nothing here can run KVM. **Which pages are protected and read, and in what order, is as it was.** |
| Keep the last version of each page that changes, so that no base is read or hashed. | Not built. It would save about 2 ms a cycle, for 2 MiB more for each guest. |
| Fetch the rest of a machine only while a core is free. | Not built. At the peak none is. [Earlier runs](fetching-the-rest.md) show that a server then reaches its 32 misses and is fetched anyway, after twice the wait. So the fetch was made cheaper instead. |
| LZ4 without checks of bounds. | Not tried. It decodes whatever the bucket returns, before any hash is checked. |

## What stands in the way

The profile is now flat. Of a cycle's 26 ms, the capture has 4.3, preparing the commit 4.3, comparing and compressing 2.5, BLAKE3 1.8, the guest's network and disk 2.4, and 28 faults 2.1.
Much of the rest is waking threads, since the host and its guest take turns on one core at every packet.

- **Waits for memory.** A fault takes 80 µs where its work is 15, and a search of the cache's index 150 ns. Under KVM a guest that runs for less time should leave more in the processor's caches. That is inferred.
- **A guest that has been restored faults some 28 times a call** for minutes, as its heap and its kernel reach pages that no wake could foresee. That is a seventh of the host's CPU at the peak.
- **A cold restore of 165 MiB is copied five times:** from the socket, into one piece, through LZ4, to the thread that writes the cache, and into the kernel's cache. New pages of memory for the 64 MiB in flight, and for the cache's file, cost 200 ms.
- The guest's own process takes two to four times the host's for a cycle or a restore. So these gains are about a tenth of what a call or a failover costs under emulation.
