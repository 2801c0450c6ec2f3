# Paging: how a guest gets its memory, and how we learn what it used

All figures are from a shared 32-core virtual machine that was busy with other work (load 14 to 70). Medians
repeat to about 20%. The p99 figures mostly show the other work.

Working sets have since been mapped from a file, and not copied in: see [warm-wakes.md](warm-wakes.md). The policy
and the tracking of writes are as told here.

## The problem

A wake must not cost what the machine holds. So pages come on demand. But a fault that the host must answer
costs about 53 µs across cores (an earlier measurement), and a wake touches hundreds of pages. So the pages
of the last wakes are installed ahead.

That has a catch. A page installed ahead gives no sign of being read. Keep them all, and the set only grows.
Drop some to see whether they are missed, and each wrong guess costs a fault, or a bucket read when cold.

## Ways to tell that a page was read

| option | why not |
| --- | --- |
| Leave out a sample of the set at each wake | One in 8 of 256 pages is 32 faults, about 1.7 ms (an estimate) |
| The kernel's idle-page bitmap | Needs root |
| `Referenced` in `smaps` | One number for a whole mapping |
| **Stage the page** | Chosen |

The guest's memory is a private mapping of an empty in-memory file. A page can be *mapped*: copied straight
into the guest. Or it can be *staged*: put in the file only. The first touch of a staged page is a fault that
the kernel answers alone, and afterwards the page tables show it. The scan that finds written pages finds
these too.

A small C program, 256 pages in runs of 8, median of 301, in µs:

| | install | first read | 16 writes | free |
| --- | --- | --- | --- | --- |
| mapped, anonymous memory | 169 | 4 | 9 | 48 |
| mapped, over the file | 175 | 4 | 9 | 50 |
| staged | 219 | 198 | 32 | 127 |

So the file costs nothing, and watching a page costs about 1.3 µs, not 53.

## The policy

A page used at two wakes is trusted, and is mapped. A different quarter of the trusted pages is staged at each
wake, as an audit. All other pages are staged. A new page that is not used again is dropped at once; a trusted
one after two misses. A wake that touches almost nothing, such as a health check, ages the set more slowly.
While the set is seen to creep, the page on each side of each run is staged too. The set holds 16,384 pages at
most, and long runs are left out first, since reading ahead serves them well. The two bits per page that this
needs ride in the device state. They are a hint, and if they do not match the set they are ignored.

Each variant was run three times, in turn. Times are from `start` to the first answer, median, in µs.

| the reference working set | wake | CPU per cycle | pages ahead |
| --- | --- | --- | --- |
| **audit 1 in 4, with neighbours** | 1861, 1815, 2054 | 3093, 3080, 3091 | 335 |
| stage everything | 2172, 2039, 2229 | 3434, 3456, 3539 | 322 |
| audit 1 in 16 | 2034, 2144, 2435 | 3342, 3349, 3228 | 362 |
| no neighbours | 2554, 2499, 4923 | 3738, 3135, 4078 | 276 |

The first plan was to audit rarely. That was wrong: a dead page is read, hashed and copied at every wake until
it is found out, and that costs more than watching a live one.

A fault brings in 8 pages, and twice as many each time the guest runs off their end, up or down, to 256.
With half the set moving at random, a wake took 4383, 5726 and 4466 µs with this, and 10021, 9072 and 8944
without. Neighbours never make a guest wait for the bucket when the page that it wants is in the cache,
unless it is in a sweep of more than 16 pages. Then the host fetches as much again as the sweep has covered, up to 16 MiB, in one round.

Zero pages get no path of their own. Mapping the kernel's shared zero page would save memory, but would hide
reads, and a first write would pay for the copy anyway. Not measured. A guest that reads a gigabyte of zeros
holds a gigabyte until it sleeps.

## Written pages

Asynchronous write-protection marks them in the kernel, and `PAGEMAP_SCAN` lists them. The host knows which
pages it gave, so it scans only those, and the size of the machine does not matter. Protection is put back only
when the guest resumes. So a sleep skips that work, and a capture that is dropped half way loses nothing.

## Three ways to read zeros by mistake

- When the last userfaultfd descriptor closes, missing pages become zeros. The guest keeps a copy open.
- Staging by writing to the file is simplest. But where the kernel gives such files huge pages, one write would
  fill the holes around it. Pages are staged through the userfaultfd and a second mapping, which also saves
  the host a descriptor. This was reasoned, not seen.
- A guest killed during a capture loses its memory before it counts as dead, and could seem to have written
  nothing. The capture checks that the memory is still there. Taking the check out did not fail its test: this
  kernel's scan reports the death by itself. The check stays, for kernels that may not.

## Where it stands

`cargo run --release -p roost-driver --example wake`, three runs, medians in µs. The cache is a real file. CPU is
for a wake, nine more requests, the capture and the kill, in host and guest; not the zygote or the commit.

| case | wake | its p99 | capture | CPU |
| --- | --- | --- | --- | --- |
| reference | 1727, 1997, 2493 | 2196, 2719, 9804 | 254, 336, 259 | 2887, 3591, 3066 |
| the same, not moving | 1352, 1592, 2263 | 1726, 2577, 8770 | 219, 264, 217 | 2436, 2903, 2639 |
| 16 pages | 397, 571, 616 | 637, 860, 4161 | 128, 149, 105 | 1001, 1332, 1100 |
| 8,192 pages | 44732, 58951, 56052 | 55200, 63181, 92803 | 3002, 3794, 3826 | 55021, 71230, 67617 |
| half at random | 3985, 4508, 5057 | 5823, 6043, 11091 | 298, 348, 366 | 5314, 5983, 6397 |
| 1 GiB in 4 GiB | 2175, 2139, 2432 | 3215, 6403, 7618 | 342, 256, 356 | 3788, 3099, 4038 |

A wake costs 4 to 6 µs for each page ahead, and that is nearly all of it. The profile shows hashing, the
kernel's allocation of pages, and two copies: out of the cache and into the guest. One thread does all of it.
Not tried: mapping the cache's file into the guest, and sharing a large set among threads.
