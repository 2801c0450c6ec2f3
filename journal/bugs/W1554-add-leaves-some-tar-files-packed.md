# W1554. `ADD` left some tar files packed

**State:** fixed

**Found by:** a separate test of image builds.

**Reproduction:** wrong/add-leaves-some-tar-files-packed

## How it showed

A tar file in the v7 format, one that `xz --x86` had compressed, and one in zstd under another name were copied as they were, with no warning.

## Cause

BusyBox's `xzcat` and `tar` were asked whether it was an archive, and whatever they could not read passed for a plain file.

## Fix

A tar file is told by its first header's checksum, as in Docker. Roost's own program reads the xz that BusyBox cannot, and looks into zstd, so that such a tar file is refused under any name.

## Test

`add_tells_a_tar_file_by_its_contents_and_never_leaves_one_packed`

## Cost

The guests' program has two more libraries, `lzma-rust2` and `ruzstd`. An image keeps its program, so on an earlier Roost's only the name tells these two formats: a `.tar.xz` that cannot be read is then refused.
