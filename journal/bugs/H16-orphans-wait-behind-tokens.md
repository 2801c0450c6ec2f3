# H16. A dead host's machines waited behind its tokens

**State:** fixed

**Found by:** a tester of the operator's tools.

**Attacked:** yes

## How it showed

With 24,000 live tokens in the fleet, a killed host's machines were `orphaned` for 83 s and not 20 s.

## Cause

One round of the rescue took all of a dead author's rows through the rate limit, and came back to the machines
only when it had finished.

## Fix

Rows that are not machines get a new author in a task of their own, at the same rate as before. The checks of
delayed machines against the bucket could hold a round up in the same way, and now stop when the delay ends.

## Tests

`a_dead_hosts_machines_do_not_wait_behind_its_tokens` failed without the fix. The reproduction on real processes holds.

## Cost

The two tasks have a rate limit each, so together they may call the bucket up to twice as often.
