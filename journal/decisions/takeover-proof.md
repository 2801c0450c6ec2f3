# What a takeover rests on

## The problem

An outside check left one live lease out of one answer to `LIST leases/`. The host that got that answer
concluded that the lease had been removed, and said so by gossip. The others believed it and took the
holder's machines. The holder was never told anything by the bucket, so it kept renewing and kept
answering from memory: two guests answered at one address for a minute.

The store had broken a rule, but the fault was ours. Our own motto says that gossip proves nothing, and
yet `has_ended` asked gossip first and the bucket only if gossip had not heard. That shortcut had been
added to spare the bucket 400 reads of one lease. The model could not see it, because in the model a taker
always read the lease. The simulator could not, because its listings were always right.

## Options

| option | outcome |
| --- | --- |
| read the lease before gossiping its end | Needed, and done. Alone it mends only this source of a false rumour. |
| read the lease at every takeover | One more read for each machine, all on the prefix that renewals need. Not built. |
| **a proof that only the fence can make, remembered by each host** | One read for each pair of a surviving host and a dead one, and none for a host that ended the lease itself. |

`Log::take_over` needs a `Vacancy`, and `Fence::remove_lease` needs a `LeaseEnd`. Both have private fields,
and come only from a read or a write of the lease by this host. `Log::claim` panics if it is given a living
machine. The read is made beside the read of the log when the replica names the owner, so it adds no round trip.

Looking for siblings found four more:

- A lease was *removed* on gossip's word, and a missing lease counts as ended.
- A host that found its lease revoked announced it as ended while the bucket still said revoked. It now
  writes the end itself, which also spares the others the wait for its term.
- A create that had gone unanswered was taken to be harmless once gossip said that its host had ended.
- Whether the fleet is full, and whether a host reaches a majority, were counted over one listing. They now
  also count the members that gossip knows.

## What it costs, and what is left

When all of 400 hosts are lost, each new host may read up to 400 dead leases, one for each dead owner of the
machines that it takes. That is at most one more read for each takeover. It has not been measured at that size.

A false rumour can no longer begin with a listing. If one began in some other way, it would take no machine, but
hosts that believed it would refuse requests for its victim's machines until the victim restarted.

Logs and pins still rest on listings. We considered listing twice, and decided against it: it is a guard with no
bound on what it misses. [docs/internals/store.md](../../docs/internals/store.md) states the rule instead, and the start-up test checks it.

## How it is held

The simulator's faults now include listings that lack leases, and that fault excuses one thing: a 507 that overlooks the slots of the very host that was left out, and only if gossip had not told the listing's reader of that host. Seed 1478 showed that a host which has just joined can be known from the listing alone. Its oracle had
accepted a takeover under a lease that was revoked and not ended, and now does not. The model has rumours that
may be false at any time, removed leases, terms counted from a listing, and the crash monitor.

That new fault found a flaw in the first version of this fix, in 3 seeds of 3,000. A host that read an unlisted lease
and found it *ended* took it for *removed*, and had the fleet drop its holder's rows before they had been taken over.
So machines fell out of the list for a while. Only a read that finds no lease does that now.
