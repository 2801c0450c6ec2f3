# P2162. Many hosts resigned as slow while the fleet was absorbing a lost zone

**State:** fixed

**Found by:** a run of 600 hosts, in which 33 did, each with over 4,000 machines.

## Cause

Any number of hosts could resign while a majority was prompt, whatever had made them slow.

## Fix

Slow hosts take turns, and one that can still serve waits until the loss has been absorbed. [The decision](../decisions/slow-computers.md) has the options.

## Tests

`a_slow_host_that_can_serve_keeps_its_machines_while_the_fleet_absorbs_a_loss`, `hosts_that_can_still_serve_resign_a_few_at_a_time`,
`a_host_that_can_still_serve_stays_while_a_zone_is_lost_and_while_that_returns`
