# P1166. A host of an earlier release that was out of reach stopped creates

**State:** fixed

**Found by:** a separate test of the new way to count usage.

**Reproduction:** promised/old-host-out-of-reach-stops-creates

## How it showed

While such a host was cut off and made machines, creates on a new host stalled or got 503, in a project far below its `max_stored_mib`.

## Cause

The quota shared the refusal of the report of usage, which gives no figure while a missing host's sum has machines whose names are not known.

## Fix

The quota adds what that sum has beyond the machines that are known. The report still refuses.

## Test

`a_quota_goes_by_the_sum_of_a_host_that_is_out_of_reach_and_keeps_no_list`

## Cost

A machine that has just left such a host can count twice for the quota, until that host writes its sum again or is known to have ended.
