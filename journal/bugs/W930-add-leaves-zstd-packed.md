# W930. `ADD` of a `.tar.zst` copied the file and did not unpack it

**State:** fixed

**Found by:** a lead from a separate test of images.

## How it showed

The build was ready, and the image lacked the files.

## Cause

BuildKit unpacks zstd, and BusyBox does not.

## Fix

The step fails, and says what to do. An image keeps the programs of the release that made it, so a new decoder would not reach the images that exist.

## Test

`a_copy_describes_the_directories_that_it_lists_and_leaves_the_machine_its_names`.

## Cost

None.
