# W1556. A directory that `COPY` made in `/run` was lost

**State:** fixed

**Found by:** a separate test of image builds.

**Reproduction:** wrong/copy-loses-directories-in-run

## How it showed

The image lacked it unless a `RUN` followed in the same boot, so the cache changed the image. `ADD` and `WORKDIR` did the same.

## Cause

`/run` is in memory, and only a `RUN` noted its directories on the disk.

## Fix

Those steps note them too.

## Test

`an_image_has_the_directories_that_copy_and_workdir_make_in_run`

## Cost

Each such step runs two more small programs.
