# P3226. Images passed the quota of storage

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

Four pulls at once stored 355 MiB under a `max_stored_mib` of 100. One after another they stored 176 MiB.

## Cause

The order was checked for 1 MiB of room, and nothing looked again once the size was known.

## Fix

A build reserves what its image adds before it names that, and fails if there is no room. See [the decision](../decisions/room-for-images.md).

## Test

`racing_builds_stay_within_the_quota_and_a_replaced_image_makes_room`

## Cost

Two more reads of the project's record for each build, and with a quota two writes. The refusal comes at the build's end.
