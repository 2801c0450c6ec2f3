# P937. `FROM scratch` could not `ADD` a root filesystem whose `/lib` is a link

**State:** fixed

**Found by:** a comparison with Docker's reference and E2B's sources.

## How it showed

That is how the images of Debian and Ubuntu are made. The step failed, since `/lib` was a directory.

## Cause

Init had made `/lib/modules` for the kernel's modules.

## Fix

That directory gives way to the link, and the modules are linked again.

## Test

`a_copy_describes_the_directories_that_it_lists_and_leaves_the_machine_its_names`.

## Cost

None.
