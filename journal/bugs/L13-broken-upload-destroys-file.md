# L13. An upload that broke off, or met a full disk, destroyed the file that was there

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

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

A file with several hard links, a mount point, and a file in a directory that cannot be written or has no
unnamed files must keep their inodes. For those the agent also waits for the whole upload, reserves the
room, and copies in place. Only a crash during that copy can tear such a file.

`roost cp` replaces a file that it downloads in the same way, and that file keeps its owner.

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

To replace a file takes room for both versions. An upload to a volume takes two syncs instead of one,
and a download over a file takes two instead of none. A program that holds the old file open goes on reading the
old contents. A machine keeps the agent of its image, so images must be made again to get the fix.

## Attempts to break it

These were made separately from the fix. It changed no existing test, and its reproduction on real processes
still holds.

Staged without harm: uploads that were chunked and then closed or half closed, and uploads over HTTP/2 that ended
in a reset, a GOAWAY or a close, through the owner and through another host; and a power cut just after an
acknowledged replacement. Five faults were found by reading, and are fixed. All but the first came with the fix.

| Fault | Test, and what it said before |
| --- | --- |
| A download that broke off had emptied the local file. | `linux::working::a_download_that_breaks_off_leaves_the_old_file`: 127,716 bytes where there had been 3 |
| If the file was replaced or removed during an upload, the upload got 200 and went to the inode that had no name any more. | `files::tests::an_upload_lands_though_its_file_was_replaced_or_removed_meanwhile`: "another upload" |
| An upload to a descriptor in `/proc` replaced the path that the link shows, and not the open file. | `files::tests::an_upload_to_a_descriptor_reaches_the_file_that_is_open`: "old contents" |
| A copy in place that found too little room kept what it had found, and left the disk fuller. | `linux::working::an_upload_in_place_needs_only_the_file_to_be_writable_and_keeps_no_room_if_it_fails`: 2,312 KiB free of 3,380 |
| A writable file in a directory that is not writable was refused. | The second half of that test, which was not reached before the fix |

Downloads were then staged to a hard link, a dangling link, a pipe, `/dev/stdout`, a full disk, another
account's file and a directory that is not writable. Each arrived whole, or failed and left the old file. A download
to a new name that breaks off leaves the part that came, as `cp` does, and exits with 1.

A crash during a copy in place can still tear that file, which is [L915](L915-crash-tears-an-upload-in-place.md).
