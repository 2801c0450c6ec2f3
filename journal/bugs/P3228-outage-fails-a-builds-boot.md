# P3228. An outage during a build's boot failed the build

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The bucket was away for 45 s as a build's guest booted, and the build ended with "it did not boot".

## Cause

The guest's wait for its disk counted against the boot's 28 s. The limits on its commands, its syncs and its ready check had the same fault, in longer outages.

## Fix

A build's disk counts its stalls. A boot that fails after one, or with a retryable error, is begun again once the bucket answers, up to five times in all.
It starts from the disk as it was, so `rc.local` never finds half of its own work. The other limits begin again after a stall.

## Test

`a_boot_that_an_outage_has_made_late_begins_again_without_what_it_wrote`, `a_guests_time_does_not_run_out_while_it_waits_for_the_bucket`

## Cost

On a bucket that takes over 2 s for a read, an image that cannot boot may be tried more than once.
