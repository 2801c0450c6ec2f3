# W1614. `ADD` leaves some tar files in zstd packed, and does not say so

**State:** open

**Found by:** a separate test of the fix for W1554, of which this is the rest.

## How it showed

A `.tar.zst` that `pzstd` had made was copied as it was, and the build succeeded with no warning. So was a tar file of another name that `zstd --long=31` had made from a pipe.

## Cause

`unpack` in `crates/vm/image/src/build/steps.sh` knows zstd only by the magic number of an ordinary frame, and `pzstd` begins with a skippable one. The second file passes for a plain one
because it cannot be decompressed, probably for the size of its window. The test shows only the first.

It is no regression: builds did the same before the fix for W1554.

## What was tried

No fix was tried: it was found too late to test one.

## Known issue

`ADD` of a tar file in zstd should fail and say so. One that `pzstd` made is copied packed instead, with no warning. So can one that `zstd --long=31` made, if its name does not tell its format.
Use gzip, bzip2 or xz. `testing/blackbox/known-bugs/run W1614` shows it.
