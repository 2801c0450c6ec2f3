# S10b. `roost cp` and `roost bucket` opened up private files

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A directory of mode 700 arrived as 755, in both directions. A file of mode 600 that was fetched through
a link arrived as 644. `roost bucket` kept guests' memory in files of mode 644.

## Cause

`cp` carried modes only for files, and for a link it knew only the link's own. It also set a downloaded
file's mode after writing it, so the file was readable meanwhile, and stayed so if the download broke
off. The bucket left its files' mode to the umask.

## Fix

- The agent's `MakeDir` takes an optional `mode`, which `cp` sends. A downloaded directory is made with
  its mode, less others' right to write, and always open to its owner. A directory that is there already
  keeps its mode.
- For a link, `cp` asks for the mode of its target. A file has its mode before its first byte.
- The bucket makes its segments with the mode 600, and narrows those that it finds as it starts.

## Tests

- `linux::working::cp_keeps_private_directories_and_linked_files_private`. Without the fix the modes were
  755, 755, 644 and 755.
- `store::tests::only_its_user_can_read_what_is_stored`, in `roost-bucket`. Without the fix: 644.

The reproduction on real processes now gives 700, 700 and 600.

## Cost

The agent of an older image ignores `mode`, so a directory that is copied into its machines is still
755. Another account can no longer read the bucket's folder to back it up.

## Attempts to break it

These were made separately from the fix. It changed no existing test, and its reproduction on real processes
still holds.

Staged: the bucket's segments and the hosts' caches all had the mode 600, and an account that is not root fetched
a directory of 500 with a file of 400. Two faults that came with the fix were found by reading, and are fixed.

- A download over another account's writable file emptied it, and only then failed to set its mode. It now fails
  first, and leaves the file as it was. This was staged after the fix, and has no test.
- A link in `/proc` to a deleted file could not be fetched, since its target has no mode to ask for. The copy is now
  its owner's alone. The end of `linux::working::a_download_that_breaks_off_leaves_the_old_file` tests that, and was not
  reached before the fix.
