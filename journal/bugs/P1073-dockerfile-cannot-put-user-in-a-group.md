# P1073. A Dockerfile could not put `user` in a new group

**State:** fixed

**Found by:** a separate test of the fixes of recipes.

**Reproduction:** promised/dockerfile-cannot-put-user-in-a-group

## How it showed

`RUN groupadd docker && usermod -aG docker user` found no such account.

## Cause

The first fix of P827 took any step with `groupadd` in its text to make the account itself.

## Fix

The account [is there from the first step](../decisions/image-builds.md#when-a-dockerfiles-image-gets-the-account-user) again, and nothing adds it later.

## Test

`user_is_there_from_the_first_step_with_the_rights_that_the_steps_leave_it`.

## Cost

None beyond that of P827.
