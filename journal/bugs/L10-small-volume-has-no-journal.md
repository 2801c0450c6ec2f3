# L10. A small volume had no journal, and lost fsynced files in a crash

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A Linux machine with a volume of 7 MiB fsynced five files, and its host was killed. After the next
boot had written five more, the first five held the new files' bytes.

## Cause

Below 8 MiB, mke2fs leaves the journal out and only warns. Init mounted such a filesystem for writing
though nothing had checked it, so its bitmaps were stale and blocks in use were handed out again.

## Fix

- Creating a Linux machine with a volume of less than 8 MiB gets 422. The check is made on the volume's
  record as it is reserved, before anything is written to it. A probe may still have any size.
- Init mounts an ext4 filesystem that has no journal read-only, unless its superblock says that it was
  unmounted or checked and has no errors. The console says so, and how to mend it. This covers a
  filesystem that a user has made.
- A machine that already has so small a volume keeps its old init. If that volume needs a check, the host
  shows the booting kernel a superblock with ext4's read-only flag, which it does not store, and says so on
  the console (`crates/vm/qemu/src/unchecked_volume.rs`).

## Tests

- `linux::volumes::a_volume_too_small_for_a_journal_is_refused_and_stays_free`. Without the fix:
  "expected a refusal, got Ok(Machine …)".
- `linux::volumes::a_filesystem_without_a_journal_is_not_written_until_it_has_been_checked`. Without
  the fix the write went through.

The reproduction on real processes now gets the 422, and its control with 8 MiB keeps all five files.

## Cost

A request that was accepted is now refused. A machine that already has so small a volume finds it
read-only after a crash or a reboot, until it has been checked: move its files to a larger volume.

## Attempts to break it

These were made separately from the fix. It changed no existing test, and its reproduction on real processes
still holds.

By reading, every way to make a machine, E2B's too, passes the check, and a fork has no volume. An import
does not pass it, and brings a machine back as it was.

One gap was real. A machine with a volume of 7 MiB was made by the release from before the fix, fsynced five
files, lost its host, and booted on a fixed one. All five files were then overwritten. The third part of the fix
closes that: the same steps now keep all five, and after `e2fsck` and a reboot the volume can be written again.
`unchecked_volume::tests::a_small_volume_that_needs_a_check_is_read_only_during_the_boot` tests the new module.
No test in CI has an older image, so the whole path was checked only on real processes.

Left: under an older image, a filesystem of 8 MiB or more that a user made without a journal is still mounted for
writing ([L1541](L1541-old-init-overwrites-a-volume.md)).
