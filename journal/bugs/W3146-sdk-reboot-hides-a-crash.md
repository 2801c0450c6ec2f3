# W3146. An SDK's `reboot` hid a crash

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A file had its old contents after a crash and a reboot, and no call raised `WentBack`.

## Cause

`reboot` named no epoch, and adopted that of its answer.

## Fix

It goes through the same check as any call that depends on the machine's past.

## Test

`python_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up` and `typescript_keeps_each_object_to_one_history_and_voids_the_tries_that_it_gives_up`

## Cost

None.
