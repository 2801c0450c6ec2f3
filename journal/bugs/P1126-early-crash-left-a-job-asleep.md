# P1126. A crash within the idle timeout left a machine with a job asleep

**State:** fixed

**Found by:** a separate test of the fix of P825.

**Reproduction:** promised/early-crash-leaves-a-locking-service-asleep

## How it showed

A machine whose service held `/run/roost/awake` stayed asleep after its QEMU was killed, 8 s into an idle timeout of 60 s.

## Cause

A guest was asked for a job only once it was idle, or when its memory was saved.

## Fix

It is also asked at its owner's ticks, which come every 4 s, until it has shown a job. It is then marked, so this holds for a host's crash too.

## Test

`a_job_is_kept_through_crashes_that_come_within_the_idle_timeout`

## Cost

A running Linux guest with an idle timeout gets one small call every 4 s, for which its owner waits 0.5 s at most. A run with a job writes its
mark even if the job ends within the idle timeout. A job that began less than 4 s before a crash may still be missed.
