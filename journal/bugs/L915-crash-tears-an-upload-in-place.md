# L915. A crash tears a file that an upload is overwriting in place

**State:** open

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

## Known issue

A crash during an upload onto a file that has several hard links, or is a mount point, can leave it part new and part old. That upload has not been acknowledged.
`testing/blackbox/known-bugs/run L915` shows it.
