# P843. A host that was cut off stayed in the balancer while the others had no room for its machines

**State:** fixed

**Found by:** a separate test of the fixes.

**Reproduction:** promised/cut-off-host-returns-to-the-balancer

## How it showed

12 s after the others had filled their last slots, its `/healthz` turned 200, and it failed every request.

## Cause

The fix of P596 took the decision to resign for the answer of `/healthz`. That decision needs a group with room, and a full group was not shown in its caller's lease at all.

## Fix

`/healthz` has a rule of its own, in `crates/core/node/src/standing/minority.rs`: it is 503 while a strictly larger group cannot reach the host, and is alive at this moment.
A full group is shown in a field of the lease that earlier builds do not read.

## Test

`exactly_a_minority_sends_its_clients_away_whatever_room_the_others_have`

## Cost

Machines that such a host keeps for want of room elsewhere are out of the balancer's reach until the cut heals. In a fleet of three, that fails a third of all requests, where four ninths failed.
