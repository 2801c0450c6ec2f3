# L12. A machine with a large root disk never booted

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A machine was given a root disk of 20 GiB and rebooted. It never booted again, and a disk cannot shrink.
A machine with 64 MiB of memory was accepted too, and could not boot.

## Cause

The root filesystem is mounted with `noinit_itable`, with which the kernel zeroes each new table of
inodes as it grows the filesystem: 16 MiB for each GiB, or 16 GiB for the largest disk. A root disk holds
256 MiB unflushed and then makes writes wait, and nothing flushed a guest that was still starting.

## Fix

- An owner flushes the root disk while its guest boots. It does not while a guest resumes, since that
  would void the saved memory.
- Init remounts with `init_itable` while it grows the filesystem, so no table is zeroed. Flushing alone
  would have left 16 GiB of writes for the 28 s that a boot has.
- Creating or changing a Linux machine gets 422, and `roost image` refuses, if it would have less than
  96 MiB of memory and 1 MiB for each further processor. That leaves a margin: 80 MiB boots on one
  processor, but 96 MiB on 32 processors can run no command.

## Tests

- Simulator: `guests::a_guest_boots_though_it_first_writes_more_than_its_host_would_hold_unflushed`.
  Without the fix: "machine m did not wake in time".
- `linux::sizes::the_largest_disks_boot_in_the_least_memory`, with a root disk and a volume of 1 TiB each.
  Without the fix it had not booted after 90 s.
- `linux::sizes::memory_too_small_to_boot_is_refused`. Without the fix: 201.

The reproduction on real processes now boots with 20 GiB in 4 s. Under emulation the first boot with 1 TiB
took 10 s, and 16 s with 32 processors, 127 MiB and a new volume of 1 TiB. An image of 128 MiB grew to 1 TiB
too. With an image from before the fix, whose init still zeroes the tables, it took 19 s.

## Cost

A few sizes of memory that could just boot are refused, unless they are the image's own.

## Attempts to break it

These were made separately from the fix. It changed no existing test, and its reproduction on real processes
still holds.

Staged: one machine was changed to 2,049, 18,433, 131,073, 524,289 and 1,048,575 MiB in turn, with 96 to 3,073 MiB
of memory. Each boot took under 7 s and kept its file. Growth to 1 TiB was cut short by a power cut after 3 and 6 s,
and by a reboot after 4.5 and 8 s. Each machine then booted with its file and its whole size, and `e2fsck` found
nothing. With a bucket of 5 MiB/s whose writes took 200 ms, a root disk and a volume of 1 TiB each booted in 18 s.
So did 16 GiB of memory, in 4 s. A probe still gets 64 MiB by default and may have less, and a Linux machine gets its
image's. Nothing broke.
