# L1060. A link that narrows while no peer can be reached costs a host its lease

**State:** fixed

**Found by:** a separate review of the limits in the documents.

**Attacked:** yes

## How it showed

A host's link to the bucket narrowed in a large upload while it reached no peer, so its renewals waited behind that upload. It was replaced as if it had crashed, and the machines that were asked for lost their unsaved memory.

## Why the takeover cannot be prevented

What has been sent cannot be called back. Until it has landed, no write and no datagram of that host arrives, so the others see just what they would if it were dead. `failover` then gives them 10 s.

[H1](H01-narrow-bucket-never-saves.md#attempts-to-break-it) has the attempts. Having witnesses wait made real failovers late, and counting the bytes that sockets take made no difference. A fixed bound on what is in flight would cap every save at
one pack for each round trip, and a narrower link would still outlast it.

## Fix

The host still loses its lease, but not its guests. Once it reaches its peers again it hands them over, and each becomes a checkpoint: see [superseded guests](../decisions/superseded-guests.md), which has the cost.

## Tests

`a_host_whose_link_narrows_while_it_is_cut_off_from_every_peer_hands_its_guests_over` replaces the test that was expected to fail. That one demanded that the host not be replaced, and this one that every guest is kept.

A [separate test](../runs/breaking-superseded-guests.md) tried to break the hand-over, and found L1910, L1911, W1912 and L1913.
