# L915. A crash tore a file that an upload was overwriting in place

**State:** fixed

**Found by:** reading the fix of L13.

## How it showed

A file with two names held the beginning of the new contents and the rest of the old. This is what [L13](L13-broken-upload-destroys-file.md) had left.

## Cause

Such a file must keep its inode, and ext4 has no call that changes all of an inode's contents at once. `EXT4_IOC_MOVE_EXT` moves a page at a time.

## Fix

The agent first makes the new contents durable under a fixed name at the top of that disk, with an attribute that names the old inode. Init finishes any such
record before it starts a program, and when the agent has died (`crates/guest/init/src/redo.rs`). The record is removed before the upload is answered.

A volume may go to a machine with an older init, which leaves the file torn, and where it may be written again. So a record has the volume's count of mounts, and is
dropped if another mount has come between. A second crash in the moment between a boot's mount and its renewal of the record looks the same, and leaves the file torn.
Init cannot finish a copy on a filesystem that a user has mounted, nor one that `roost cp` makes on the user's own computer.

## Test

`linux::commands::an_upload_in_place_is_finished_after_a_crash_or_its_agents_death`

## Cost

Such an upload takes four syncs instead of one. A boot looks up 16 names. Images must be made again to get the fix.
