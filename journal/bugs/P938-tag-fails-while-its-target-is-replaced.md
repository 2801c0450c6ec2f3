# P938. `assign_tags` failed if its target was replaced meanwhile

**State:** fixed

**Found by:** a lead from a separate test of images.

## How it showed

The call failed, though the target had an image before and after.

## Cause

The image was gone between being read and being forked.

## Fix

The target is read again, and the answer names the build that was tagged.

## Test

`a_tag_whose_target_is_replaced_meanwhile_gets_the_new_build_and_says_so`.

## Cost

None.
