# W818. `COPY` gave neither its owner nor its mode to directories that existed

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/copy-leaves-existing-directories-as-they-were

## How it showed

After `COPY --chown=user . /app`, the account could not write in a directory that an earlier step had made.

## Cause

`merge` went into a directory that existed, and left it as it was.

## Fix

Each directory below the destination gets the owner and the mode of the copied one. One that a tar file does not list keeps its own, and so do all in a template's copy, as in E2B. Keys of the cache now follow from `steps.sh` too, so no wrong step is reused.

## Test

`a_copy_describes_the_directories_that_it_lists_and_leaves_the_machine_its_names`.

## Cost

The first build after an upgrade runs all its steps. A directory that exists keeps its own extended attributes.
