# W1557. An image lost the owners that its steps had given to `/run`

**State:** fixed

**Found by:** a separate test of image builds.

**Reproduction:** wrong/image-loses-its-owners-in-run

## How it showed

`RUN chown user /run/postgresql` and `RUN chmod 777 /run` were undone at the next boot, so a server that was not root could not start.

## Cause

A package's rule in `tmpfiles.d` was applied after the image's directories, and `/run` itself was not among those.

## Fix

The image's directories come after the packages' rules, and before the administrator's in `/etc/tmpfiles.d`. `/run` is one of them, though every account may always search it, since `/etc/hosts` is kept there.

## Test

`an_image_keeps_the_owners_that_its_steps_give_to_run_and_its_directories`

## Cost

A package's rule no longer corrects a directory that the image has. An image keeps its init, so one that is built on an earlier Roost's image behaves as before.
