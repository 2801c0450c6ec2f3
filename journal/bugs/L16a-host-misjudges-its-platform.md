# L16a. A host misjudged its own processor, and its own QEMU

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A host was restarted while its clock ran 1% fast, as it does when a time daemon slews it. It took itself
for another kind of computer, threw its machine's saved memory away, and booted it. By reading, a host
whose QEMU was upgraded under it went on giving the old version: it loaded old memory into the new QEMU
unchecked, and saved new memory under the old version.

## Cause

The rate of the time-stamp counter was measured against the steady clock, which is slewed. QEMU's version
was asked for once, at the start.

## Fix

- The rate is measured against the raw clock.
- The host asks for the version again whenever the program's file has changed. It looks every second, so
  that other hosts hear of it and send it no memory that it cannot resume; before each start of a guest;
  and after each start of a process. The version is part of the key of the pool of processes and of the
  kernels' snapshots, so neither is used across an upgrade.

## Tests

- `linux::trouble::a_host_that_starts_while_its_clock_is_slewed_resumes_the_image`. Without the fix: "it
  was saved on a processor of 2596 MHz, not 2570".
- `linux::trouble::a_host_whose_qemu_has_been_upgraded_reports_memory_from_another_qemu`. Without the fix
  the memory was loaded and nothing was reported. The upgrade is a script that gives another version; no
  test runs two real versions.

The reproduction on real processes now keeps the guest's memory.

## Cost

One `stat` a second, and one or two for each wake. Memory that a host saved while it misjudged its rate
keeps that wrong figure.

## Attempts to break it

These were made separately from the fix. It changed no existing test, and its reproduction on real processes
still holds.

By reading only: every start and resume asks for the version first, a resume needs the very same one, and the pools
are keyed by it. A guest that still runs in the old QEMU is saved under the old version. Nothing was found.
