# Cold wakes of Linux machines

All guests were emulated, with 1 GiB and the reference load's servers. The bucket's median read was
26 to 29 ms. **The computer was shared, and never quiet.** *Reserved* means eight cores that were set
aside while the other 24 were busy, and *busy* means no cores of its own. A run has only 8 to 90
cold wakes, so its p99 is its slowest. No answer was wrong in any run.

## The problem

On `ebe6d54` a machine that woke on an empty cache made 206 reads (Python) or 299 (Node), and took
450 or 410 ms longer than its next wake, which was still cold. A trace of the reads showed three causes.

1. **The working set was full of pages that had been used once.** A request reads objects all over a
   heap. Each joined the set, and cost the next cold wake a read of its own: some 40 of one wake's first 70
   reads brought next to nothing. Margins around the set's many short runs nearly doubled the rest.
2. **A request's other objects were missed one after another,** and so were their leaves of the map.
3. **The rest of the memory came in fragments,** a fifth of them from pages of the image that
   nothing used.

## The working set

A page now joins a settled set only when it faults twice within four wakes. Until then it is a
*candidate*, which is listed in the device state and is not fetched. Many new pages at once are a new
kind of work, and their short runs join directly. Runs under three pages have no margins. A large
wake also reads the whole map, and makes its reads up to 4 MiB long.

The first attempt dropped a new page if it went unused at the next wake. That left one wake's worth of
such pages in the set, and forgot those that a timer uses at every fourth wake.

## The whole heap, or only what is missed

A request reads six objects from anywhere in 100 MB, on a dozen pages. Nobody can foresee those. So a
wake either waits for a dozen reads in turn, or fetches the heap while the guest is still translating
its kernel. **The targets for time and for bytes cannot both be met for a machine that shares nothing.**

Both were built. These are medians of six wakes of one machine with a wiped cache, for Python and
Node. A wake touches 12 to 16 MiB. The last two rows ran at a load average of 100, and the first two at 55.

| | cold, ms | the next wake, ms | reads | MiB |
| --- | --- | --- | --- | --- |
| `ebe6d54` | 952, 1028 | 501, 617, still cold | 206, 299 | 80, 94 |
| the heap at once, side packs of 4 MiB | 497, 651 | 334, 380 | 68, 92 | 154, 179 |
| **the same with 8 MiB** | 874, 1068 | 427, 485 | 48, 56 | 160, 182 |
| only what is beside a miss (`5f7df21`) | 1588, 2671 | 986, 1067, still cold | 58, 66 | 42, 56 |

Fetching only beside misses saved no reads, was over three times the bytes anyway, and left every later
request slow too. So the heap is fetched, where the guest's *forecast* says that it would miss: in how
many mebibytes its last wake used pages outside the set, less 12 for the kernel's allocator. The image's
pages are left out. The same servers, asked only for `GET /`, had counts of 2 to 14 and once of 35. With
no forecast they read 18 and 24 MiB in 28 and 30 reads, where fetching the heap read 155 and 177.

Side packs are 8 MiB for a space of 512 MiB or more, since each is one read. The reads above leave out
hedges, which add 10 to 16.

## A cache that is too small

A heap is fetched only into unused room, or the cache's probationary tenth. Otherwise the wake
fetches, all at once, the mebibytes in which each of its last wakes missed. That is the heap's hot
part. `5dd5a04` let a heap take half the cache instead, and the heaps evicted each other.
These are runs of `scripts/wakes linux-cold-cache-a-third`, in which every wake is cold.

| | p50, p99 in ms: reserved | busy | MiB a wake |
| --- | --- | --- | --- |
| `ebe6d54` | 665, 2705 | 790, 1422 and 2810, 5746 | 21 to 32 |
| without those areas | | 803, 2321 | 15 |
| **with them** | 671, 1216 | 922, 2273 | 17, 26 |
| half the cache | | 4637, 11556 | 64 |
| the same, with no pause after evicting | 744, 2487 | 1314, 3770 | 55, 76 |

## Giving way

The fetch of a heap stops while cold wakes queue, and begins with the packs that hold the forecast's
areas. A host has at most 64 MiB of such reads in flight, and hashes them on half of its threads.

At first it had 256 MiB in flight, and stopped whenever wakes were slow, which on a busy host was most of the
time. Three machines were woken 0.3 s apart on a wiped cache, with the five builds side by side, twice:

| median, ms | `ebe6d54` | at first | 64 MiB | stopping only for a queue | **both** |
| --- | --- | --- | --- | --- | --- |
| load average 65 | 1626 | 1436 | 1430 | 1171 | 592 |
| load average 90 | 3327 | 2742 | 3143 | 3153 | 3450 |

So the gain is not shown. It was kept for the bound on memory: a host had peaked at 425 MiB.

## Where it stands

These are rows of `scripts/wakes`, from before the 64 MiB bound. Each is one run. Reads include hedges, and
are means for a cold wake, so forks share their parent's.

| | warm p50 | cold p50, p99 | reads, MiB | on `ebe6d54`: cold p50, p99 | reads, MiB |
| --- | --- | --- | --- | --- | --- |
| `linux-cold-separate`, reserved | 483 | 622, 814 | 69, 179 | | |
| the same, busy | 480 | 2098, 3108 | 67, 164 | 782, 1705 | 60, 27 |
| `linux-cold-random`, busy | 334 | 419, 833 | 24, 28 | 688, 2051 | 125, 33 |
| the same, busier | 583 | 1522, 5272 | 26, 34 | 1220, 3257 | 128, 33 |
| `linux-cold-300-mib`, reserved | 380 | 452, 1189 | 15, 30 | 624, 1380 | 47, 14 |
| the same, busy | 575 | 711, 2720 | 23, 48 | 1005, 2337 | 49, 15 |

One more run of the first row gave 3279 and 5118, and warm wakes of 1553, while a compiler ran on the
reserved cores. On `ebe6d54` a machine's later wakes are cold too, so its medians are not of first wakes.

The last build, `e7fb522`, then ran beside `ebe6d54` on busy cores. In `linux-cold-random` its cold wakes
took 490 and 813 ms against 622 and 2226, with warm ones of 424. With a cache a third of the data they took
641 and 1206 against 698 and 1619.

- With cores to spare a cold wake is a warm one plus 3 to 5 reads, and its p99 plus 11 to 29. The slowest
  is the first fork of each parent, which fetches the heap for the others.
- Forks make far fewer than 60 reads. A machine that shares nothing makes 58, and 69 with hedges.
- **The bytes miss:** 12 times what is touched for a machine that shares nothing, and about twice for
  forks. A dead host's 1,000 such machines would read 175 GiB if their new hosts all had room.
- **A host that is short of CPU is no better off than before, and its tail can be 1.8 times as long.**
  A heap costs about 0.7 s of CPU to receive, decompress, hash and cache. The forecast should weigh that.
- The p99 was halved in two of three pairs of runs for random access, and in two of three for a small
  cache, one of them only because the old build met the worse load. It was not for the large heap.
  No row has a large set that every request reads.

Probes are as they were. In `cold-wiped-each-second`, on two hosts and reserved cores, p50 was 47.8 and
46.9 ms against 47.5 twice, and p99 113 and 130 against 116 and 139. Their `cold-jumps-cache-a-third`
still has its cliff: p99 1.6 s against 2.3, of only 13 and 15 waits.
