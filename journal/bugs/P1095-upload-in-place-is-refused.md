# P1095. Uploads in place were refused for want of room or of a name for their records

**State:** fixed

**Found by:** a separate test of the fix of L915.

**Reproduction:** promised/upload-in-place-is-refused

## How it showed

Through a bind mount an upload needed room for three versions. Any account could stop all such uploads with eight files in `/volume`.

## Cause

A record was copied from one mount to another, and had one of eight fixed names.

## Fix

The fix of [L915](L915-crash-tears-an-upload-in-place.md) was undone, so there are no records.

## Test

None of its own, since the code is gone.

## Cost

L915 is open again.
