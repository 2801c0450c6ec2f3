# L1061. In a long outage, a machine answered while a file of over a minute was unsaved

**State:** fixed

**Found by:** a separate review of the limits in the documents.

## How it showed

In the simulator, with a ride-out of 43 s and an outage that began just before a flush.

## Cause

The 10 s that a file spends in the guest's cache were not counted in any outage, though only the longest ride-outs leave no time for them.

## Fix

They are counted as far as the ride-out allows, which is in full up to 43 s. Flushes come as much sooner, so that the outage is still ridden out. [L1062](L1062-unsynced-files-can-be-older.md) has what is left.

## Test

`no_file_gets_a_minute_old_in_a_long_outage_that_is_ridden_out` failed without the fix.

## Cost

With a ride-out above 15 s, a running Linux guest is flushed up to 10 s sooner: every 17 s at 30, and every 5 s from 43. One whose memory cannot be flushed, as with a busy volume, stops answering up to 10 s sooner in a long outage.
Nothing changes at the default.
