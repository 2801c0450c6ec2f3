# The journal

One file for each decision: the problem, the options with their numbers, and what we got wrong.

| | |
| --- | --- |
| who owns a machine | [the fence](fence.md), [a head or a log](fence-head-or-log.md), [the lease](lease.md), [what a takeover rests on](takeover-proof.md), [rescue](rescue.md), [losing many hosts](losing-many.md), [deadlines](deadlines.md), [routing](routing.md) |
| what hosts tell each other | [membership](membership.md), [replication](replication.md), [the peer transport](peer-transport.md) |
| what is stored | [the chunk layout](chunk-layout.md), [the cache](cache.md), [collection and forks](collection.md), [erasing a deleted machine](redaction.md), [compression](compression.md), [damage](damage.md) |
| the bucket | [a host's budget](bucket-budget.md), [mass recovery](mass-recovery.md), [volume writes](volume-writes.md), [the local server](bucket-server.md) |
| guests | [paging](paging.md), [starting guests](starting-guests.md), [busy guests](busy-guests.md), [Linux guests](linux-guests.md), [limits inside a guest](guest-limits.md), [E2B](e2b.md) |
| speed | [measuring](measuring.md), [the baseline](baseline.md), [warm wakes](warm-wakes.md), [cold wakes](cold-wakes.md), [hops](hops.md), [overload](overload.md), [scale](scale.md) |
| checking | [the model](model.md), [the simulator](simulator.md), [end-to-end tests](end-to-end-tests.md), [checking records](checking-records.md), [trials](trials.md), [reviews](reviews.md), [every bug found](bugs.md) |
| running it | [the fleet record and formats](fleet-record.md), [tokens](tokens.md), [dates and clocks](clocks.md), [keeping strangers out](strangers.md), [watching a fleet](watching.md), [a host's memory](memory.md) |
