# A lease is ended only if its holder had a way to renew it

## The problem

[Relaying](relaying.md) let a host keep its lease through a peer. It asked only its 12 candidates for witness, and every test had 13 hosts or fewer, or
lost the bucket evenly. On 18 hosts two ordinary faults cost memory ([L3060](../bugs/L3060-outage-that-ends-for-one-host-first.md),
[L3061](../bugs/L3061-host-that-reaches-only-its-own-zone.md)), and a third kept machines unserved for 37 s ([P3062](../bugs/P3062-deaf-host-keeps-its-machines.md)).
The model of witnesses could show none of them, because its bucket fails all hosts alike.

## The rules

`testing/model/src/relays.rs` tries every choice of who reaches whom, and fails without any one of the first three. It has no clocks, so the times are the simulator's to check.

1. A holder may ask any peer to relay.
2. A watcher that hears the holder counts only the time in which it would have relayed for it.
3. A holder that cannot renew sends no heartbeat to a witness that it does not hear.
4. A watcher that may soon end a lease tells its holder of its own way to the bucket. This makes the first rule quick, whatever the fleet's size.

## Options

Only the chosen ones were built. The figures for the others are counted, and not measured.

| To find a relay | |
| --- | --- |
| Add a few hosts of the holder's own zone. | That mends one fault, and not a host that reaches one peer of 80. |
| Ask every peer in turn. | At 100 ms for each silent one, the 1.1 s that a holder has left covers 11. |
| Ask every peer at once, always. | In an outage each of 600 hosts would send 1,200 probes a second or more, and answer as many, on its liveness thread. |
| Have a peer that declines name its own relay. | The news needs about three renewals to cross 600 hosts, and the first host back may end leases after 5 s. |
| **Widen fourfold on silence, and take offers from watchers.** | Six waves cover 1,365 hosts in 0.6 s. An outage in which peers answer costs 24 probes a renewal. |

| What a relayed watcher may end | |
| --- | --- |
| Nothing. | While half a fleet is relayed, a dead host whose witnesses are all in that half would keep its lease. |
| **Only a lease whose holder it does not hear.** | A holder that is heard and that nobody can help keeps its machines, unserved. |

| For a deaf holder | |
| --- | --- |
| A flag in the heartbeat. | It needs a new format, so a fleet in an upgrade would keep the bug. |
| Fall silent once nothing at all is heard. | The hosts of a deaf zone still hear each other. And nothing would tell a holder that it hears again. |
| **Ping each witness that is not heard.** | It uses a message that the last release answers. |

## What is left

A host that keeps its datagrams and loses every connection renews its lease and cannot save, so its machines wait for the fault to end. To take them would cost their memory.
A holder whose only peers in reach have no bucket either loses its lease to a watcher that it does not reach. That is how a lost zone is replaced.
