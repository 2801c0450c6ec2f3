# L13. An upload that broke off, or met a full disk, destroyed the file that was there

**State:** fixed

## How it showed

A file on a volume was uploaded and acknowledged. A second upload announced 1 MB and broke off after
1,000 bytes, and the file then held those 1,000 bytes.

## Cause

The agent emptied the file before the first byte came, and its writer took the end of its channel for
the end of the upload.

## Fix

The agent writes to a file that has no name (`O_TMPFILE`), in the directory that the path's links lead
to. Only once all has arrived does it sync that file, put it in the old one's place, and sync the
directory (`crates/guest/agent/src/files/staging.rs`). The new file has the old one's mode and extended
attributes, and belongs to the call's user as before. A special file is refused as before.

A file with several hard links, a mount point, and a file on a filesystem without unnamed files must keep
their inodes. For those the agent also waits for the whole upload, reserves the room, and copies in place.
Only a crash during that copy can tear such a file.

The agent's watchers report the events of a plain write, and nothing of the staging.

## Tests

- `files::tests::an_upload_that_breaks_off_changes_nothing`, in `roost-agent`. Without the fix the files
  held the broken upload's bytes.
- `linux::working::an_upload_that_fills_the_disk_leaves_the_old_file`. Without the fix the file held part
  of the refused upload.
- `files::tests::an_upload_keeps_links_and_modes_and_refuses_a_special_file` and
  `a_watcher_sees_an_upload_as_changes_of_that_file_alone` guard what a rename could have broken.

The reproduction on real processes now finds the old file whole.

## Cost

To replace a file takes room for both versions. An upload to a volume takes two syncs instead of one. A
program that holds the old file open goes on reading the old contents. A machine keeps the agent of its
image, so images must be made again to get the fix.
