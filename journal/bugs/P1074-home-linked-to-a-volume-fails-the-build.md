# P1074. A link from `/home` to the volume failed the build

**State:** fixed

**Found by:** a separate test of the fixes of recipes.

**Reproduction:** promised/home-linked-to-a-volume-fails-the-build

## How it showed

The build failed after its last step, with "File exists".

## Cause

The first fix of P827 made `/home/user` after the last step.

## Fix

The account [is there from the first step](../decisions/image-builds.md#when-a-dockerfiles-image-gets-the-account-user) again, and nothing adds it later.

## Test

`user_is_there_from_the_first_step_with_the_rights_that_the_steps_leave_it`.

## Cost

None beyond that of P827.
