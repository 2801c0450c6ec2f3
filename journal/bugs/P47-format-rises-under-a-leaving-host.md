# P47. The format rises while the last old host is still forwarding calls

**State:** fixed

**Found by:** a tester of the operator's tools, on `6fecece0`.

## How it showed

A long suspend entered at a host of `c2907c86`, which reads format 4, for a machine that a newer host owned. That host, the last of its kind, got a SIGTERM. The format rose to 5 within 2 s,
and the suspend then got 502, since the old host could not read the owner's answer. That was so in 5 runs of 5, against `upgrade`. Nothing was lost.

## Cause

A lease that has ended does not hold the format back, but a leaving host ended its lease first and forwarded calls for up to a minute more.

## Fix

A leaving host releases every machine, so that its lease keeps nothing from others, and ends the lease after its last forwarded call ([leaving](../decisions/leaving.md)).

The fix is in the host that leaves, so it does not help while a build without it is the last old host. Nor does it help a host that gives up on machines which it cannot release, since that must end its lease at once.
For both, an owner now answers a call in the format that it came in. Such a host still cannot read a log entry of the new format, and refuses with 503 a call for which it needs one. Holding the format with `ROOST_MAX_FORMAT` avoids that.

## Test

`a_host_that_has_released_its_machines_keeps_its_lease_until_it_has_forwarded_its_last_call`.
