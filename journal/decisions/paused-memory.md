# What a paused guest keeps, and what its thaw costs

This follows [paused guests](paused.md). All guests here are emulated.

## The problem

With 450 machines and `--paused-mib 32768`, a paused guest cost 101 MiB. Only 324 fitted, so one wake
in six was a restore, and the p99 was 500 to 800 ms. A thaw also took some 25 ms more than an awake
request, where in QEMU alone it takes 1.5 ms more.

Unless a table says otherwise, its figures come from a script that forks the reference load's two
servers a few times, wakes each fork five times, and then times later wakes one at a time. It reads
`Server-Timing`, `smaps` and the host's counters, and unlike the benchmark it does not check digests.
The computer was always busy. Times marked *apart* had eight of its cores to themselves.

## Where the memory is

| MiB in a frozen QEMU, after five wakes | Python | Node | Can the host give it back? |
| --- | --- | --- | --- |
| Translated code | 20 | 23.5 | No. It is also what makes a thaw fast. |
| QEMU's heaps, and its indexes of that code | 10 | 11 | No. |
| Relocated data of QEMU and its 50 libraries | 5 | 5 | No. We guessed 12, and that linking ahead would pay. QEMU's own is 2.6. |
| Guest memory | 9 | 9 | Yes. It was 29 in `88f00d3`. |

So only guest memory could shrink. The host learns that a page is in use only when it changes, or
when it has been given back and is missed. `crates/vm/qemu/src/memory/residency.rs` keeps the pages
that have been used twice in a short time. The open question was how soon to give back the working
set with which a guest was restored.

| Working set given back at pauses | Guest MiB (Python, Node) | Faults in each of wakes 3 to 5 | in wakes 6 to 9 | in wakes 10 to 13 |
| --- | --- | --- | --- | --- |
| 2 to 47, but 2 to 5 for pages that look like code (`7ba5eb0`) | 18.6, 17.6 | 149, 192 | 123, 205 | 106, 165 |
| 2 to 11, and 2 to 3 for code | 15.0, 14.4 | 207, 288 | 204, 289 | 173, 221 |
| **2 to 4** (`c992c2c`) | **9.0, 9.0** | 375, 539 | 149, 213 | about 125, 170 |

What a guest may keep without proof is 8, 6 and 4 MiB in these rows. We had guessed that half of a
working set is read at every wake. Only about a quarter comes back, so keeping all of it saved few
faults, and the test for code could go. **The price falls on a guest's third to fifth wakes after a
restore,** with 230 to 350 more faults each. The benchmark wakes each machine five times before its
clock starts, so it does not show that price.

QEMU's huge pages are switched off. With them a guest took 3 to 4 MiB more, and a thaw was 5 to 15%
faster (*apart*, three runs each). Memory was the scarcer.

## The thaw's extra time

| ms, *apart*, with faults served as below | Python | Node |
| --- | --- | --- |
| An awake request on a kept connection | 13 to 15 | 19 to 23 |
| The same on a new connection | 19 | 30 |
| A thaw and its request | 24 | 39 |
| of which the thaw itself, with the clock and the reseeding | 1.5 | 1.5 |

Little of it is the thaw. A waking request needs a new connection, for which Python starts a thread.
It goes to a Node that has served few requests, and is still compiling. And it takes 120 to 210 faults,
mostly on heap objects that are drawn at random and cannot be foreseen.

A profile showed that a fault spent most of its time waking idle cores: one for the thread that
serves FUSE, and one for the guest again. The two take turns, so one core is enough.

| Wakes 6 to 9, *apart*, two runs | Python p50, ms | Node p50 | QEMU's and the host's CPU for Node, ms |
| --- | --- | --- | --- |
| Left to the scheduler | 35, 27 | 53, 50 | 132, 121 |
| **Both pinned for 20 ms to the serving thread's core** (`d3dfca6`) | 26, 21 | 37, 38 | 107, 116 |
| Both pinned to the guest's last core | 21, 21 | 42, 35 | 125, 105 |

The last was no better, and must read `/proc`. We feared that pinning would lengthen the tail once guests
compete for cores. So one host of 72 forks changed its rule every 2 s, under 30 wakes a second, *apart*.

| p50, p90 and p99 of some 175 wakes, ms | Python | Node |
| --- | --- | --- |
| Left to the scheduler | 37, 57, 112 | 52, 71, 373 |
| **Pinned for 20 ms** | 31, 41, 111 | 40, 56, 161 |
| Pinned for 5 ms | 32, 109, 170 | 42, 174, 254 |
| Pinned to the guest's last core | 31, 59, 154 | 44, 339, 500 |

Pinning speeds up awake requests as much, since they fault too, so it hardly improves the ratio of the
two. No two guests of a host are pinned to one core, and a guest with several processors is never
pinned. Three more ways were thought through and not built.

- Polling FUSE would save only one of the two wake-ups, and would cost CPU.
- A connection that is opened before the pause would save 5 to 10 ms. But a server that times idle
  connections by the wall clock would close it at the thaw, just as the request arrived.
- Forks could map one shared copy of their parent's pages. That helps no machine that is not a fork,
  and would put a file in common between jails.

## Mapped privately or shared

`4bd38ea` maps the memory file shared. A capture is then an `fdatasync`, and the kernel sends exactly
the pages that were written. It needs no hashes and no truncation, and is 55 lines shorter. But the
kernel also writes pages back while the guest runs, and the host must hold those apart from the last
capture. And a page that the host installs can overwrite one that the guest has written, so nothing
can be installed while it runs.

| | **Private** | Shared |
| --- | --- | --- |
| A paused QEMU, MiB (Python, Node) | 45.8, 50.9 | 45.1, 50.2 |
| CPU for a wake and its sleep, ms | 79, 110 | 88, 112 |
| Faults in a wake | 149, 213 | 173, 231 |
| A restore, ms (medians of 7, two runs) | 469, 401 | 449, 420 |
| The guest fills 300 MiB: seconds | **4.2, 4.7** | 6.3, 6.5 |
| its faults | **2,450** | 79,010 |
| the host's own MiB, 40 s later | **15, 14** | 344, 345 |
| The pause after that, seconds | 1.5, 1.5 | 1.8, 1.7 |
| The guest thaws and reads it all, seconds | **1.1, 1.2** | 2.5, 2.6 |

On the reference load they are level. Shared loses once a guest writes much, because all that it
writes is then held twice until it sleeps. Reading ahead by the kernel might have saved its faults,
and was not tried, but nothing saves that memory. Private was kept.

## What it comes to

These are runs of `roost-test bench --guest linux --load 2`, *apart*, with every answer right. Other
programs kept 22 and 28 cores busy. [The earlier figures](../runs/earlier-figures.md) include the runs at full size.

| | `c992c2c`: 100 forks of 4 | `f81abe2`: 170 forks of 6 | Target |
| --- | --- | --- | --- |
| Wakes that were hot | 106 of 106 | 238 of 238 | |
| Their p50, and that of awake requests, ms | 30.2, 16.9 | 43.7, 21.2 | 2 times. 1.79, and **missed** at 2.06 |
| Their p99, and that of awake requests, ms | 59, 58 | 164, 118 | 3 times |
| MiB for a paused guest: its QEMU, with page tables | 51.6 | 49.4 | |
| its share of the host's own memory | 2.2 | 1.5 | |
| its share of the page cache of the host's cache | 14.1 | 11.3 | |
| all together | 67.9 | 62.2 | 64. **Missed** with 100 machines |

The kernel's other memory for a guest is left out, since a busy computer does not show it. With 32
guests of 4 GiB a QEMU took 51.6 MiB too. A wake of Node and its sleep took 115 and 131 ms of CPU, in
two spells of 30 s, while `ebe6d54` beside it took 613 and 786. The target is a quarter.

The page cache has to be counted, because faults are served from it. When it was emptied before each
thaw, Python's took 34 and 40 ms in place of 22, and Node's 56 and 67 in place of 36 (*apart*). Forks
share most of it. Machines that were started separately do not, so each needs its whole heap there,
100 MiB or more, or else thaws at that slower pace.

## What is not done

- **Translated code is never given back.** A guest that had also run a shell and a few commands kept
  47 MiB of it, and 92 MiB in all. Node's grows to 32 MiB in 40 requests. The bound is 64 MiB, or 128
  for a guest that booted in that process. QEMU has no command to release it, and without it a thaw
  would be as slow as a restore. Eviction weighs size, so such guests go first. Under KVM there is none.
- The median wake is at the edge of its target. The next 5 to 10 ms are in its new connection.
- A guest that booted still learns little of a working set.
