# L10. A small volume had no journal, and lost fsynced files in a crash

**State:** fixed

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

## Tests

- `linux::volumes::a_volume_too_small_for_a_journal_is_refused_and_stays_free`. Without the fix:
  "expected a refusal, got Ok(Machine …)".
- `linux::volumes::a_filesystem_without_a_journal_is_not_written_until_it_has_been_checked`. Without
  the fix the write went through.

The reproduction on real processes now gets the 422, and its control with 8 MiB keeps all five files.

## Cost

A request that was accepted is now refused. A machine keeps the init of its image, so one that already
has so small a volume is not protected: move its files to a larger volume, or make it again.
