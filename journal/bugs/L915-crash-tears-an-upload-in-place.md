# L915. A crash tears a file that an upload is overwriting in place

**State:** open

**Harm:** low

**Found by:** reading the fix of L13.

## How it shows

A file with two names holds the beginning of the new contents and the rest of the old. This is what [L13](L13-broken-upload-destroys-file.md) has left.

## Cause

Such a file must keep its inode, and ext4 has no call that changes all of an inode's contents at once. `EXT4_IOC_MOVE_EXT` moves a page at a time.

## What was tried

In `a0f166bc` the agent first made the new contents durable in a record at the top of that disk, and init finished any record that it found. That mended the tear, but
was undone, since it was worse than the bug:

- Other programs can write the file before the record is gone, so a replay undid an acknowledged write ([L1094](L1094-redo-undoes-an-acknowledged-append.md)).
- The owner of `/volume` could keep a record, and have it replayed later ([S1091](S1091-kept-redo-record-undoes-roots-writes.md)).
- Records took room and names, so uploads failed that had worked ([P1095](P1095-upload-in-place-is-refused.md)).

A fix must keep other writers out until its record is durably gone.

An unforced reboot no longer tears the file ([L3142](L3142-reboot-tears-a-linked-file.md)). For a crash these were weighed then, and none was built:

- To rename the new file over each of the names needs a search of the whole disk, and a crash between two renames would part them for good.
- To freeze the commands until the record has gone keeps other writers out. But a copy of the volume has the record too, and a guest with an
  older init would write on without replaying it. A later replay would then undo those writes.

Two more were weighed later, and not built:

- `EXT4_IOC_SWAP_BOOT` exchanges all of an inode's blocks in one transaction, but `swap_inode_boot_loader` refuses a file with two names.
- A record could hold a hash of each old page, and be replayed only onto a file whose every page is old or new, with some of each. Another program's write would then void it, so it needs no freeze.
  It would cost two more commits for each such upload, and do nothing for a mount point. This is the next thing to try.

## How much it harms

Nothing that was confirmed is lost. The client asked for the old contents to be replaced and got no answer, so it sends the file again, and that mends it.
`cp` or any other write in place tears such a file in the same way. To rename over one name, as `mv` does, would be atomic. But the file's other names
would then keep the old contents after every upload that succeeded, which is a wrong result with no crash at all. A mount point cannot be renamed over.

## What holds

Such a file is not touched until the whole upload has arrived and there is room for it, and the upload is acknowledged only once it is durable.
`an_upload_that_breaks_off_changes_nothing` and `an_upload_keeps_links_and_modes_and_refuses_a_special_file` check the first, and that all its names get the new contents.

## Known issue

A crash during an upload onto a file that has several hard links, or is a mount point, can leave it part new and part old. That upload was not acknowledged, so send it again.
`testing/blackbox/known-bugs/run L915` shows it.
