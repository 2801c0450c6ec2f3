# P118. A renewal that a peer relayed unheard cost a slow host its lease

**State:** partly fixed

**Found by:** the simulator, in seed 100786630105519 on `2374dea2`.

## How it showed

A host's calls to the bucket took 1.1 s, it had no ride-out, and its one peer heard it but could not answer. Its lease was ended, against `no-false-takeover`. Without [relaying](../decisions/relaying.md) it would have kept it.

## Cause

The peer made each write first. So the holder's own copy was refused, and it had to read the lease before it could write again, which took more than a term in all.

## Fix

A holder first asks a peer whether it is willing, and sends the write only once it has heard so. The peer sends its answer three times.

A cut that begins during the call still costs one such read. Seed 72979342754809 on `631d080a`, one of about 22,000, looks like that, and was not traced further. The direct write is always sent too, but the relayed copy lands sooner, and so starts the witness's term sooner. Not tried: to relay nothing while direct writes are answered
within about 1.5 s, which would notice later that such a host has lost the bucket; or to let the next write go on either of two ETags.

## Test

`a_slow_host_keeps_its_lease_beside_a_peer_that_hears_it_and_is_not_heard`.

## Known issue

A host whose own calls to the bucket take over about 0.8 s renews its lease through a peer as well. If it is cut off from that
peer, or their packets are delayed by seconds, just while such a renewal is under way, it can lose its lease and its guests' memory.

Shown by `known_bug_a_slow_host_keeps_its_lease_though_it_is_cut_off_during_a_relayed_renewal`.
