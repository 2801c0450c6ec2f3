# L3142. An unforced reboot tore a file that has two names

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The reboot came during the last step of an upload and got 200. The file was then part new and part old.

## Cause

Such a file is overwritten in place. The last sync froze the commands, but neither stopped the agent nor waited for it.

## Fix

The agent holds a lock during that copy, and begins none while the commands are frozen. The last sync waits for the lock.
A crash can still tear the file: see [L915](L915-crash-tears-an-upload-in-place.md).

## Test

`an_unforced_reboot_waits_for_the_overwrite_of_a_file_with_two_names`

## Cost

An unforced reboot or delete waits for the copy, and is refused if that takes too long. A running guest keeps its agent, and so the bug, until it is rebooted.
