# P2041. A machine that was shed during an outage of the bucket stopped answering

**State:** fixed

**Found by:** the simulator. No release had it.

## Cause

A host that rides an outage out has a live lease, which was all that shedding asked for. The guest was stopped for its move, and stayed so until the bucket was back.

## Fix

A host sheds only while its renewals are on time, looks again just before it stops the guest, and waits for a minute after an outage. A move that is past that look when an outage begins still waits for its end.

## Test

`by_default_a_busy_fleet_in_three_zones_serves_every_request_through_an_outage_of_30_s`.
