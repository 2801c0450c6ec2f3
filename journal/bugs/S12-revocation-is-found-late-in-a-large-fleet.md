# S12. In a large fleet, a host that gossip did not reach accepted a revoked token for minutes

**State:** fixed

**Found by:** a tester of the operator's tools, on `6a99c521`.

**Attacked:** yes

## How it showed

With 90,000 rows, a host that was cut off from its peers accepted revoked tokens for up to 110 s. The documents say 10 to 30 s.

## Cause

Once a revoked token has been collected, only a walk through the replica finds that its row has no intent record. That walk came once
in a millisecond for each row of the fleet.

## Fix

Tokens are gone through at every scan of the index. The walk rests 2 ms after each page, and not 20.

## Test

`a_host_that_gossip_does_not_reach_finds_a_revocation_as_soon_among_many_rows` failed without the fix.

## Cost

Each host reads every token's row every 20 s or so. What that costs an idle host was not measured.
