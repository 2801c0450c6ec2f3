# S1091. The owner of `/volume` could undo root's writes with an old record of an upload

**State:** fixed

**Found by:** a separate test of the fix of L915.

**Reproduction:** security/kept-redo-record-undoes-roots-writes

## How it showed

That account renamed the record during an upload, and put it back after a later one. A reboot then brought the older contents back.

## Cause

A record counted for as long as its inode had the attribute, and only its name was removed.

## Fix

The fix of [L915](L915-crash-tears-an-upload-in-place.md) was undone, so there are no records.

## Test

None of its own, since the code is gone.

## Cost

L915 is open again.
