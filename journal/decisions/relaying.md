# Reaching the bucket through a peer

## The problem

A host's lease had one path to the bucket, and shared it with the host's uploads. When that path stalled or failed, the others ended the lease after 7.5 s, and
the host's guests lost their memory, though its peers heard it all the while.

[H1](../bugs/H01-narrow-bucket-never-saves.md) had gathered four fixes for one such case, a link that narrows in a burst. The holder said in its heartbeats that it was held up, its witnesses
waited for up to 58.5 s, they vouched for it in their own leases, and other watchers read those. A link of 0.25 MiB/s still lost the lease, machines answered
nothing during the wait, and a host that had really lost the bucket was replaced 4 s later than before.

## The options

| Option | What it gives |
| --- | --- |
| Wait longer for a holder that is heard | Nobody can know for how long, and its machines answer nothing meanwhile. This is what was removed; see the parent of the commit "Reach the bucket through a peer". |
| Let grants alone keep a lease live | The host would answer, but could save nothing, and would have to stop within the minute of `disk-minute`. Not built. |
| Relay only renewals | The same. Not built by itself. |
| **Relay renewals, and then all calls** | The host goes on serving and saving. The protocol and its model need no new rule, since a peer is only a network path. |

## What each part gains

- **A renewal goes by datagram.** It fits one, and so waits behind no pack and no request at either end.
- **A peer is first asked whether it is willing.** A witness that is cut off may end the lease 2.5 s after its last grant, and the first relayed write leaves at 1.6 s. That leaves no time to wait a second for a dead peer, but enough to try several.
  At first the question carried the write, which could then land unheard ([P118](../bugs/P118-relayed-renewal-lands-unheard.md)).
- **A peer declines while its own writes are late.** In simulated outages of 60 s for eight hosts, under six symptoms, at most four writes for each host are relayed, and no other call.
- **The writes of the lease go on directly too,** and nothing else decides the way. So the host needs no probe to find that its own way is back.

## What we guessed wrong

- **That such a host should resign as a slow one does.** That sheds every request that enters it, and its peers hold those for its machines, because a slow host needs its CPU. The first scenario had refusals for that reason alone. A host that has a relay
  is whole, so it drains instead, and keeps its lease. With that no request of the scenario is refused.
- **That it should give its machines up whenever a peer is quicker.** Two older scenarios demand that a host whose bucket is 1.1 to 3 s away keeps its machines, and they were right. Such a host now uses its peer and moves nothing.
- **That a write should be hedged inside the client after 1 s.** The holder sends its next write at that very moment, so two would have been relayed. The client only sends a write both ways if the last was late.

## Beside a build of format 5

Relaying does not wait for the fleet's format, or a fleet in the middle of an upgrade would have neither it nor the wait that it replaces. Nothing of it is stored. An old host drops the new datagram unread, and calls go only to a peer that has answered one.

We first deleted the wait altogether. A check on real processes then lost a guest's memory in six runs of six, on a link that narrowed to 1.5 MiB/s, whenever the holder was new and all its peers old, or the other way round.
That is the first and the last host of every upgrade. So while the format is 5, a holder whose renewal is late within 8 s of an upload's landing sends the held-up heartbeat, and witnesses wait for it as they did (`crates/core/fence/src/held_up.rs`).
Vouches were not brought back, so a new watcher that is cut off from such a holder does not wait.

## What it costs

A peer carries all of such a host's traffic with the bucket until its machines have moved. And to take a host's credentials for the bucket away no longer stops it, while it has the fleet's key and a peer.

## Asking more than one peer

A renewal first goes to a peer when 0.9 s of its term is left, and the next one comes too late. So one peer that hung cost the lease (P205).

| Option | Outcome |
| --- | --- |
| Ask every willing peer at once | Not built. All copies but one are refused, and a refusal that comes first costs a read, so nearly every relayed renewal would pay for one. |
| Ask the next peer as well after 150 ms | Chosen. The fourth witness is asked after 450 ms, and a bucket that answers sooner sees one copy. |
| Go on sending both ways for some seconds after a timely write | Not built. The two copies race on a healthy way, and each refusal restarts the term of probes that a witness needs to end a dead host's lease. |
| Record a ride-out of 15 s in a version that may land unheard | Not built. A fleet that died just then would be replaced after more than 10 s. |
| Read the lease with each repeated write | Chosen, but not enough alone. With calls of 5 s the next write still landed after 8.5 s, and one seed of some 50,000 failed. |
| Have everyone wait 12 s for a relayed version, unless its holder's port refuses a connection | Chosen as well. It delays only the failover of a host that had already lost the bucket. Earlier builds ignore it. |

Ordinary seeds met these faults about once in 10,000. `roost-sim --leases` has no machines and only the faults that may cost a lease, and runs 50 seeds a second on a core.
Before the fix, 17 of its 30,000 seeds from 20,000 on failed.
