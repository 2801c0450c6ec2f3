# W1370. `roost fsck` exited with 0 though it had not checked a log

**State:** fixed

**Found by:** trying [the stated limits](../decisions/stated-limits.md).

## How it showed

A store answered `SlowDown` to every read of one machine's objects. `roost fsck` said that the machine "changed too fast", and exited with 0.

## Cause

Only problems decided the exit status, which [W5](W05-export-and-fsck-misreport.md) had left so. A busy store and a log that keeps changing give the same error.

## Fix

It exits with 1 if a log went unchecked, and names both causes.

## Test

`fsck::a_log_that_could_not_be_checked_does_not_pass_for_sound`

## Cost

Beside a running fleet, a log that outruns eight looks now fails the run, which must be repeated.
