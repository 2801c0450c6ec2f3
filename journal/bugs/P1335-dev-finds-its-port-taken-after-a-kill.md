# P1335. `roost dev` found its port taken right after a `kill -9`

**State:** fixed

**Found by:** a separate test of the operator's tools.

## How it showed

Once, it failed with "Address already in use". That was not seen again, and the cause is from reading the code.

## Cause

The kernel kills the hosts after their parent has died, so they hold their ports for a moment longer than it holds its folder.

## Fix

`roost dev` waits up to 5 s for its ports, as `roost bucket` does for its folder.

## Test

`it_waits_for_a_port_that_a_dying_host_still_holds`

## Cost

A port that is really taken is reported 5 s later.
