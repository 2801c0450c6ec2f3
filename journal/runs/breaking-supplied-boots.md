# Breaking supplied boots

A separate test of [the init and the kernel that hosts supply](../decisions/supplied-init.md), on real processes with `testing/blackbox/rig.py`.
Guests were emulated, and each trial ran once. The second kernel was the first with another date, so modules that do not fit were never seen.

| Trial | Outcome |
| --- | --- |
| An image, a machine, a checkpoint and an export of `51536816` under this build, by a move and by a restart in place | Memory and disk were kept. |
| A guest with a supplied kernel moves to `51536816` once `base` is deleted, drops its cache, loads modules and reboots | Held. |
| `base` is replaced and then deleted during a loop of reboots | Every boot had its modules. Three later replacements reached both hosts in 2 to 10 s. |
| Four forced reboots, 1 to 4 s into a boot that is sent modules | The next boot had all 717 files. |
| A full root disk, with 96 MiB of memory | It booted, with the modules in memory. |
| A root disk with 100 free inodes | [W1952](../bugs/W1952-short-of-inodes-gets-other-modules.md) |
| `agent`, `kernel`, `outdated` and the list after reboots, restores, forks, a crash and an upgrade | They were true. But once `base` is deleted, a guest with its kernel is not outdated, though a reboot would give it its image's. |
| A removed file's bytes after `fallocate -n`, `chattr +j`, or with a process that held it open | None were found. With a loop device they were: [S1951](../bugs/S1951-image-keeps-a-removed-file-that-is-held.md). |
| `rc.local` with no `rc.ready`, in machines of two sizes, in bursts, and on hosts of both builds | It ran once, under the machine's name, and not again in a fork. |
| zstd with many frames, an empty frame, a window of 128 MiB, no tar file inside, or cut short | Held. A changed bit did not: [W1950](../bugs/W1950-add-unpacks-a-damaged-archive.md). |

## The changed tests, as read

- The two in `linux::starting` spoil a boot in another way, and assert what they did. The tests of W1560 and of zstd are as strict as before.
- P1612, P1616, W1561, W1614 and W1615 each have an ordinary test of the same fault.
- S1613's test covers the search for blocks, and no longer a whole build. L1541's shows that the disk's init is not run, but boots no image of format 2.
- W3's test keeps the half of the old one that can hold. The arguments for W3 and W1250 stand.
- L915 loses nothing that was confirmed. But the undone fix shows that it could be prevented, and no test now crashes during the copy.
