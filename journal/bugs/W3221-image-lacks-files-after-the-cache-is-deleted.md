# W3221. An image lacked files if the cache was deleted as it was unpacked

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

`rm -rf` of a host's cache during a pull left an image with 5,400 of its 8,000 files, and the command exited with 0.

## Cause

Builds unpack under the cache directory. `tar` makes missing directories again, and `mke2fs` takes whatever is there.

## Fix

The pass that reads an archive's attributes also lists its names, in a file that has no name. Once the filesystem is made, each
must still be there, and so must Roost's own programs. A delete is never undone, so what is there afterwards was there for `mke2fs`.
A member whose path leads through one of the archive's links is not looked for.

Another directory was no remedy: the cache is the one place that a host knows to be large and writable.

## Test

`a_file_that_vanishes_as_an_archive_is_unpacked_fails_its_image`, `a_name_that_has_gone_is_missed_unless_it_was_behind_a_link`

## Cost

One `lstat` for each name. The build fails, and has to be run again.
