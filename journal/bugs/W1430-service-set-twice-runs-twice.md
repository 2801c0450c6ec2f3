# W1430. A job that was set again while it ran was run twice

**State:** fixed

**Found by:** a separate test of the fix for W1314.

**Reproduction:** wrong/service-set-twice-runs-twice

## How it showed

A service was set, and set again while it ran. It ended with 0 within 2 s of the first call, and was started again.

## Cause

The host looked for a process only 2 s after the first call, and not at the time of the second.

## Fix

It looks at once. If it finds none, it looks every 20 ms until those 2 s are over, since init may not have started the service yet.

## Test

e2e `a_job_that_is_set_again_just_after_it_began_runs_once`

## Cost

Up to 100 small reads through the agent. The look follows the call's answer, so a job that ends between the two still counts as ended.
