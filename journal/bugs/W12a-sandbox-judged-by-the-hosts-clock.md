# W12a. A host with a wrong clock called a live sandbox paused

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

The hosts' clocks were 6 minutes ahead of the bucket's. After its owner crashed, a sandbox with 290 s
left was shown as paused, and `is_running` answered as for one that was killed.

## Cause

A timeout is a date on the bucket's clock, and was compared with the host's.

## Fix

The state, `is_running` and `endAt` all go by the bucket's clock. Nothing in the host's API reads its
own wall clock any more.

## Tests

`linux::e2b_control::a_sandboxs_time_is_the_buckets_and_not_its_hosts` waited in vain without the fix.

## Cost

None.

## Attempts to break it

Made separately from the fix, by reading only. The state, `is_running`, `endAt` and the time that a
failed pause puts back all come from the bucket's clock.
