# W808. A fork by `count` got 507 while a lone host restarted

**State:** fixed

**Found by:** a separate test of the operator's tools.

**Reproduction:** wrong/fork-by-count-says-full-during-a-restart

## How it showed

A host with 999 free slots was lingering after SIGTERM, and gave a final 507.

## Cause

The check for room left out hosts that were stopping or not in good standing, and was still sure of itself.

## Fix

Each host tells both the slots that it has now and those that it will soon have. Only a lack of the second is 507.

## Test

`a_host_that_is_being_restarted_does_not_make_the_fleet_full`, in `testing/sim/tests/sim/fork_sets.rs`

## Cost

Such a call waits about 5 s before it gets 503.
