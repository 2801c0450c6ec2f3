# H12. A host that had been stopped took the bucket for slow, and was minutes late in rejoining

**State:** fixed.

**Found by:** a fresh seed of the simulator, 69517591329475, on the build of `28983c20`. It has not been shown on real processes.

**Attacked:** by reading

## How it showed

About one fresh seed in 3,400 failed with "host-1 is not ready". The host had been stopped for a long time, and was silent afterwards.

## Cause

The fix for [L14](L14-slow-bucket-costs-a-lease.md) gives every call at least twice the time that the last write of
the lease took. A host that was stopped for 85 s during that write measured 85 s. It had lost its lease, so no later
write corrected the figure. One read that got no answer while the host joined again then held it for 170 s.

## Fix

A write counts as a measure of the bucket only if its answer was seen within the time for which the host was waiting.

## Test

`a_host_that_was_stopped_during_a_renewal_does_not_take_the_bucket_for_slow` fails without the fix.

## Cost

None.
