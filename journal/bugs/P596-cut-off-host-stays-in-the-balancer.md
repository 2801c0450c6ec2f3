# P596. A host that was cut off stayed in the load balancer

**State:** fixed

**Found by:** a separate test of the front door.

**Reproduction:** promised/cut-off-host-stays-in-the-balancer

## How it showed

One host of three was cut from its peers, and handed its machines over. A third of all requests failed for as long as that lasted.

## Cause

`/healthz` did not look at the host's standing.

## Fix

It gives 503 while the host finds itself cut off. That takes a strictly larger group which is seen to be alive, so neither an even split nor an outage takes every host out.

## Test

`only_a_minority_finds_itself_cut_off_and_only_until_the_healing`

## Cost

A guest that is too busy to be handed over is out of the balancer's reach until it has been.
