# W1071. A copied `/etc/passwd` made commands run as root

**State:** fixed

**Found by:** a separate test of the fixes of recipes.

**Reproduction:** wrong/copied-passwd-makes-commands-run-as-root

## How it showed

After `COPY --from=builder /etc/passwd /etc/`, the image had no `user`.

## Cause

The first fix of P827 did not give the account to earlier stages.

## Fix

The account [is there from the first step](../decisions/image-builds.md#when-a-dockerfiles-image-gets-the-account-user) again, and nothing adds it later.

## Test

`user_is_there_from_the_first_step_with_the_rights_that_the_steps_leave_it`.

## Cost

None beyond that of P827.
