# P1125. A guest that kept crashing was woken for ever

**State:** fixed

**Found by:** a separate test of the fix of P825.

**Reproduction:** promised/crash-loop-outlives-its-timeout

## How it showed

A sandbox whose service crashed its guest was booted once a minute long after its timeout, with no call and no job. No release had this.

## Cause

The fix of P825 took the mark for a job, whatever it had been written for, and then kept the mark. So each crash was the reason for the next wake.

## Fix

A run remembers whether its guest has shown a job. The mark stands for one only if the run does not replace a crashed guest that had shown none.

## Test

`a_guest_that_keeps_crashing_is_left_asleep_once_its_reason_to_run_is_over`

## Cost

A machine whose reason is over may still be woken once, or twice if it had a job. One whose guests crash twice in a row before they are asked, in
their first 4 s, is taken to have no job.
