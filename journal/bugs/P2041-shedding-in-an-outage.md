# P2041. A machine that was shed during an outage of the bucket stopped answering

**State:** fixed

**Found by:** the simulator. No release had it.

## Cause

A host that rides an outage out has a live lease, which was all that shedding asked for. The guest was stopped for its move, and stayed so until the bucket was back.

## Fix

Shedding by pressure [is gone](P3298-machines-move-to-and-fro.md), and every move now [checks the bucket](P3291-drain-in-an-outage-stops-machines.md).

## Test

`by_default_a_busy_fleet_in_three_zones_serves_every_request_through_an_outage_of_30_s`.
