# The lease

**What this says about watching and ending leases is superseded by [witnesses](witnesses.md).**

## The problem

The fence refuses a stale owner's writes, but that owner can still answer from memory. Asking the
bucket before each answer would put 25 ms on a 2 ms wake. So an owner needs to know, without asking,
that nobody has taken over.

## Options

| | cost at 400 hosts | why not |
| --- | --- | --- |
| a lease for each machine | 180,000 objects to renew | no |
| leases granted by peers, through gossip | no bucket calls | needs a quorum and an agreed membership, which is a control service by another name |
| an expiry time written in the lease | no wait for a host that died long ago | a wall clock would decide |
| **one lease for each run of a host; watchers count on their own clocks** | 670 writes a second | |

The figures are arithmetic. The last option assumes only that clocks run within 2% of the true rate.

## The numbers

A dead host's machines should answer within 4 s. A rescue is one read, a term, one swap, a takeover of
four or five calls and a cold wake: a term and about 0.4 s, with a tail. So the term is 2.5 s. The holder
relies on 2.4 s of it, and renews every 0.6 s. With writes at a p99 of 0.2 s, two renewals in a row
can be lost with no lapse. A lapse only holds requests; it is being *ended* that costs guests.

A watcher that has seen one version for a whole term swaps it straight to `ended`. The swap itself
proves that nothing changed, so there is no second wait, and no need to poll quickly. The news then
goes by gossip, so that most hosts never read the lease at all.

## Who watches

Watching costs bucket reads, and 400 hosts reacting to one death is the kind of herd that we fear.
A host watches a lease if it has a request waiting for that peer, or if it is one of the first three
in that peer's ranking and gossip has doubts. It watches at most 64 at a time.
That was still a herd at 400 hosts, so in a large fleet only about 16 of those with a request watch ([scale](../runs/running-400-hosts.md)), and the rest report to
those three ([losing many hosts](losing-many.md)).

Once a peer has missed a renewal, requests for it are held rather than sent. One that has been sent
to a dead host must be refused with 502, where one that was held can still be served.

## Hosts that are cut off

A host that renews but cannot be reached is not dead, and revoking it loses its guests' memory. So
requests first go round by a third host. Revoking needs 3 s of failures, gossip's agreement, and a
roll call in which a majority of the bucket's unrevoked leases answer and the peer does not. Gossip's
own count will not do: just after an even split, both sides still believe that they have everyone. A fleet of more than 16
also gives the peer a hearing first ([losing many hosts](losing-many.md)).

A revoked host rejoins as a new run. If it is still cut off it would see its own old machines as
orphans, take them, and be revoked again, round and round. So it takes nothing until it has itself
reached a majority.

## Traps

- A lease is created at most once. If the write has no clear answer the host reads it back, and if it is not there picks a new run id. A
  second copy, landing after the lease had ended and been removed, would bring back an ETag that a
  paused holder could still renew from.
- Each renewal differs from the last, because S3's ETags are hashes of the contents.
- A watcher counts again from when its own lease came back. After an outage of the bucket every lease
  looks silent, and the first host back must not end all the others.
- Renewal takes the locks that the rest of the host needs, so a host that has deadlocked stops
  renewing and is rescued from.
