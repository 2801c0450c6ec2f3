# W1390. `VOLUME` and `STOPSIGNAL` were ignored

**State:** fixed

**Found by:** [a comparison with all of Docker's reference and E2B's SDKs](../decisions/recipes.md).

## How it showed

A program found no directory at its `VOLUME`. One that shuts down cleanly on another signal got SIGTERM.

## Cause

Both were taken for notes, like `LABEL`.

## Fix

An image gets the directories after its last step. A service that runs the image's own program gets its signal.

## Test

`an_image_has_the_directories_of_its_volumes_and_its_program_gets_its_stop_signal`.

## Cost

An image keeps its init, so `STOPSIGNAL` does nothing on one that an earlier release made. The build's log says so.
