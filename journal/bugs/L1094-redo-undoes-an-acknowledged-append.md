# L1094. The replay of an upload cut off a later write that had been acknowledged

**State:** fixed

**Found by:** a separate test of the fix of L915.

**Reproduction:** lost/redo-undoes-an-acknowledged-append

## How it showed

A program appended to a file that an upload had just overwritten in place, and its `fsync` returned. After a power cut the line was gone.

## Cause

The upload's record outlived the copy by one write to the bucket, and others could write the file meanwhile.

## Fix

The fix of [L915](L915-crash-tears-an-upload-in-place.md) was undone, so there are no records.

## Test

None of its own, since the code is gone.

## Cost

L915 is open again.
