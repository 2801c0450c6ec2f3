# W540. A deleted machine kept its room if its reservation had not been settled

**State:** fixed

**Found by:** a separate test of projects.

**Reproduction:** wrong/acknowledged-create-keeps-its-room-after-a-delete

## How it showed

An empty project got 429 for a minute, though no call had got 502.

## Cause

Only its expiry ended a reservation whose host had failed to settle it.

## Fix

A reservation names its call, and ends once a tombstone shows that what this call made is deleted.

## Test

`a_delete_frees_the_room_of_a_create_whose_host_died_before_it_could_settle`

## Cost

None was found.
