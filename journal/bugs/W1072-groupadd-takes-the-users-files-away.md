# W1072. A `groupadd` took away the files of `user`

**State:** fixed

**Found by:** a separate test of the fixes of recipes.

**Reproduction:** wrong/groupadd-takes-the-users-files-away

## How it showed

After `COPY --chown=1000:1000 . /app` and `RUN groupadd docker`, `user` was 1001 and could not write in `/app`.

## Cause

With the first fix of P827, the group took the number before the account was added.

## Fix

The account [is there from the first step](../decisions/image-builds.md#when-a-dockerfiles-image-gets-the-account-user) again, and nothing adds it later.

## Test

`user_is_there_from_the_first_step_with_the_rights_that_the_steps_leave_it`.

## Cost

None beyond that of P827.
