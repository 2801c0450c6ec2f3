# P2240. A scan of the index looked up the deletes that its own host was collecting

**State:** fixed

**Found by:** the simulator, when another change made a scan fall inside a burst of deletes. Two schedules in six had that.

## Cause

A deleted machine's intent record goes last. A scan that saw it meanwhile listed and read the machine's log, which added 700 calls to the 12,300 of 2,000 deletes.

## Fix

A scan passes over the lives that its host has deleted and is still collecting. Their shards stay open, so a later scan finds any whose collection has failed.

## Test

`a_host_collects_a_thousand_deletes_a_second_as_they_come`, unchanged.
