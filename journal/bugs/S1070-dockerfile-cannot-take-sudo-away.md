# S1070. A Dockerfile could not take `sudo` from `user`

**State:** fixed

**Found by:** a separate test of the fixes of recipes.

**Reproduction:** security/dockerfile-cannot-take-sudo-away

## How it showed

After `RUN rm -f /etc/sudoers.d/*`, machines had the rule again.

## Cause

The first fix of P827 added the account, and its rule, after the last step.

## Fix

The account [is there from the first step](../decisions/image-builds.md#when-a-dockerfiles-image-gets-the-account-user) again, and nothing adds it later.

## Test

`user_is_there_from_the_first_step_with_the_rights_that_the_steps_leave_it`.

## Cost

None beyond that of P827.
