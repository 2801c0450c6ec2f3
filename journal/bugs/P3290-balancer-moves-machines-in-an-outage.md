# P3290. Machines that are handed to a new host during an outage of the bucket are refused until it ends

**State:** fixed

**Harm:** high

**Found by:** a separate test of `a353ee4d`.

## Cause

`balance::run` asks only whether the lease is live, and not whether the bucket answers. A release that has begun cannot be given up.

## Fix

Every move [checks that the bucket answers](../decisions/one-mover.md#an-outage) just before its release, and ends otherwise.
A release that is sent in the first 200 ms of an outage, or just before it, is still in doubt until the bucket is back, as any write is.

## Test

`a_new_host_is_given_its_share_only_after_an_outage`.
