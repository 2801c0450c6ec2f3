# W573. A commit ignored the sizes that it was given

**State:** fixed

**Found by:** a separate test of images.

**Reproduction:** wrong/commit-ignores-its-sizes

## How it showed

The command exited with 0, and the image had the machine's sizes.

## Cause

A commit always forked the copy as it was.

## Fix

With other sizes it boots the machine's files, and its log says so.

## Test

`a_commit_to_other_sizes_boots_with_them_and_reaches_no_more_than_its_machine`.

## Cost

None.
