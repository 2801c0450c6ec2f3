# L1060. A link that narrows while no peer can be reached costs a host its lease

**State:** open

**Found by:** a separate review of the limits in the documents.

## Known issue

If a host's link to the bucket narrows in a large upload while it reaches no peer, its renewals wait behind that upload. It is then replaced as if it had crashed, and the machines that are asked for lose their unsaved memory.
`known_bug_a_link_that_narrows_while_no_peer_can_be_reached_costs_guests_their_memory` shows it.

## Why it stays

What has been sent cannot be called back. Until it has landed, no write and no datagram of that host arrives, so the others see just what they would if it were dead. `failover` then gives them 10 s.

[H1](H01-narrow-bucket-never-saves.md#attempts-to-break-it) has the attempts. Having witnesses wait made real failovers late, and counting the bytes that sockets take made no difference. A fixed bound on what is in flight would cap every save at
one pack for each round trip, and a narrower link would still outlast it.
