# W1950. `ADD` unpacks a damaged archive, and the build succeeds

**State:** fixed

**Found by:** a separate test of the fix for W1614.

## How it showed

One bit was changed in a `.tar.zst` and in a `.tar.gz`, inside a file of random bytes. `ADD` took each, and the next step found a file with other contents.

## Cause

`ruzstd` computes a frame's checksum, and leaves the comparison to its caller. BusyBox's `zcat`, which also took bzip2 and xz, prints "crc error" and exits with 0.
Its `xzcat` also exited with 0 for a changed byte. Only the part for zstd was new.

## Fix

The decoder compares each frame's checksum, and refuses a skippable frame that is cut short. `ADD` reads gzip with `gunzip -c`, whose status is right, and all xz with Roost's own decoder.

## Tests

`a_changed_byte_or_a_cut_in_any_frame_is_an_error` and `add_tells_a_tar_file_by_its_contents_and_never_leaves_one_packed`

## Cost

The speed of the two decoders of xz was not compared.
