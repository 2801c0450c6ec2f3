# W1614. `ADD` leaves some tar files in zstd packed, and does not say so

**State:** fixed

**Found by:** a separate test of the fix for W1554, of which this is the rest.

**Attacked:** yes

Odd frames held, and a damaged file did not (W1950).

## How it showed

A `.tar.zst` that `pzstd` had made was copied as it was, and the build succeeded with no warning. So was a tar file of another name that `zstd --long=31` had made from a pipe.

## Cause

`unpack` in `crates/vm/image/src/build/steps.sh` knows zstd only by the magic number of an ordinary frame, and `pzstd` begins with a skippable one. The second file passes for a plain one
because it cannot be decompressed, probably for the size of its window. The test shows only the first.

It is no regression: builds did the same before the fix for W1554.

## Fix

`ADD` now unpacks zstd, with the decoder of many frames that container images' layers already had. A zstd file whose start cannot be decoded fails the step,
since it may be a tar file. Every step has its host's `archive`, so the guess by a file's name is gone.

## Test

`add_tells_a_tar_file_by_its_contents_and_never_leaves_one_packed`

## Cost

A file with a window of over 128 MiB needs `COPY`, even if it is no tar file.
