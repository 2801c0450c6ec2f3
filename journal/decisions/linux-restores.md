# What a restore of a Linux guest costs

A restore is a wake from the host's cache with no paused process. The aim was to make it clearly
cheaper in CPU. **That was missed:** what could be taken away comes to a few percent. All guests were
emulated, and the computer was busy, so counts are given where there are any.

## Where it goes

One 1 GiB machine of each of the reference load's servers was woken, asked once more, and suspended,
eight times, under `perf`. These are medians, in ms of CPU.

| | Python | Node |
| --- | --- | --- |
| starting QEMU, which is done ahead | 39 | 47 |
| QEMU, up to the first answer | 310 | 354 |
| the second request | 32 | 79 |
| QEMU, while the guest syncs and is saved | 98 | 96 |
| the host, for all of it | 90 | 105 |

Seven tenths of QEMU's samples were in its own code, mostly the translator. By its log, a wake
of the Python server takes **25,400 blocks**, at some 11 µs each. Of those 11,800 are Python and its
libraries, and 13,600 the kernel. The sleep takes 6,300 more, nearly all for ext4 and its journal.
No part of the kernel stands out. The same code is even translated twice when it is entered with other
segment flags, which accounts for about 2,500 blocks.

The host's share is the commit (a third), installing the working set, clearing the pages for
translated code, and 270 to 330 faults through FUSE.

## What was tried

| | result |
| --- | --- |
| Naming the security modules | Kept. `apparmor=0` had only made room for SELinux, which ran its hooks with no policy, as did TOMOYO. Their 610 blocks became 130 |
| No I/O scheduler or write throttling for the root disk, and no periodic compaction or statistics | Kept. Some 300 blocks of that code went, though the sleep's total varies by more |
| Clearing 14 MiB for code ahead, and not 8 | Kept. A wake fills 16. By estimate it moves 7 ms out of the wait, and saves no CPU |
| Turning off receive offload | Not kept. It saved 80 blocks. A first count had said 460, because its pattern also matched `cgroup` |
| Sampling every page of the working set at one wake in 64, not 16 | Not kept. Faults fell from 272 to 171 and from 334 to 198, but a thousand more pages were installed, and the CPU was the same |
| The same only for pages that have faulted twice | Kept, as part of [the new way to learn a set](linux-cold-wakes.md#the-working-set) |
| Not syncing before a capture | Not built. It would save 4,500 blocks, but the disks must be whole if the memory is never resumed |
| Loading a machine into a QEMU that has run another | Not built. It could save the kernel's half and QEMU's start. But the jail, and not QEMU, is what keeps machines apart, so a process must never serve two |

With the first two, a wake's blocks in the kernel fell from 13,641 to 12,986, which is 2.5% of the
wake. Side by side, with the sampling and the offload of the two rows that were not kept, QEMU's CPU
for a whole cycle was 430 and 500 ms before, and 420 and 505 after. That is within the noise.

So under emulation most of a restore is work that Roost cannot take away, and the way to a cheap
wake is to [keep the process](paused.md). Under KVM there is no translation, and the host's
90 ms would be most of the cost.
