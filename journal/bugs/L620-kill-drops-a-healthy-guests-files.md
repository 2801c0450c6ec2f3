# L620. A kill dropped a healthy guest's files in an outage or on a slow link

**State:** fixed

**Found by:** a separate test of the stated limits.

**Reproduction:** lost/kill-in-an-outage-drops-a-volumes-files

**Reproduction:** lost/kill-on-a-slow-link-drops-a-volumes-files

## How it showed

Five sandboxes were killed while their syncs shared a link of 2 MiB/s. Each call got 204, and each volume had none of its 40 MiB. An outage of 80 s did the same.

## Cause

A kill became forced 60 s after its first attempt, whatever had happened in that time.

## Fix

`KillClock` counts only the time in which the host has a live lease and the guest is not waiting for the bucket. It forces no kill while the sync is moving data. So that no guest can put its end off for ever, one that has written twice its memory is excused only while nothing lands.

To start the minute again at each step was considered. A hung guest that keeps writing would then live for a minute beyond that allowance, against `hangs`.

## Test

`an_outage_takes_nothing_from_the_minute_that_a_kill_gives_its_guest`, `a_kill_waits_for_a_sync_whose_pace_a_narrow_link_sets` and `a_kill_waits_past_its_minute_for_a_sync_that_is_moving_data`.

## Cost

A kill waits for as long as the bucket takes none of its volume's writes. A delete with `force` still ends the guest at once.
