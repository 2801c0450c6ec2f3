# P118. A renewal that a peer relayed unheard cost a slow host its lease

**State:** fixed

**Found by:** the simulator, in seed 100786630105519 on `97560b59`.

## How it showed

A host's calls to the bucket took 1.1 s, it had no ride-out, and its one peer heard it but could not answer. Its lease was ended, against `no-false-takeover`. Without [relaying](../decisions/relaying.md) it would have kept it.

## Cause

The peer made each write first. So the holder's own copy was refused, and it had to read the lease before it could write again, which took more than a term in all.

## Fix

A holder first asks a peer whether it is willing, and sends the write only once it has heard so. The peer sends its answer three times. A cut that begins during the call still costs one such read.

## Test

`a_slow_host_keeps_its_lease_beside_a_peer_that_hears_it_and_is_not_heard`.
