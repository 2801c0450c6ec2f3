# The journal

One file for each decision: the problem, the options with their numbers, and what we got wrong.

| | |
| --- | --- |
| who owns a machine | [the fence](decisions/fence.md), [a head or a log](decisions/fence-head-or-log.md), [the lease](decisions/lease.md), [what a takeover rests on](decisions/takeover-proof.md), [rescue](decisions/rescue.md), [losing many hosts](decisions/losing-many.md), [deadlines](decisions/deadlines.md), [routing](decisions/routing.md) |
| what hosts tell each other | [membership](decisions/membership.md), [replication](decisions/replication.md), [the peer transport](decisions/peer-transport.md) |
| what is stored | [the chunk layout](decisions/chunk-layout.md), [the cache](decisions/cache.md), [collection and forks](decisions/collection.md), [erasing a deleted machine](decisions/redaction.md), [compression](decisions/compression.md), [damage](decisions/damage.md) |
| the bucket | [a host's budget](decisions/bucket-budget.md), [mass recovery](decisions/mass-recovery.md), [volume writes](decisions/volume-writes.md), [the local server](decisions/bucket-server.md) |
| guests | [paging](decisions/paging.md), [starting guests](decisions/starting-guests.md), [busy guests](decisions/busy-guests.md), [Linux guests](decisions/linux-guests.md), [limits inside a guest](decisions/guest-limits.md), [E2B](decisions/e2b.md) |
| speed | [measuring](decisions/measuring.md), [the baseline](runs/baseline.md), [warm wakes](decisions/warm-wakes.md), [cold wakes](decisions/cold-wakes.md), [hops](decisions/hops.md), [overload](decisions/overload.md), [scale](runs/running-400-hosts.md) |
| checking | [the model](decisions/model.md), [the simulator](decisions/simulator.md), [end-to-end tests](decisions/end-to-end-tests.md), [checking records](decisions/checking-records.md), [the test harness](decisions/test-harness.md), [trials](runs/trials.md), [reviews](reviews.md), [every bug found](bugs.md) |
| running it | [the fleet record and formats](decisions/fleet-record.md), [tokens](decisions/tokens.md), [dates and clocks](decisions/clocks.md), [keeping strangers out](decisions/strangers.md), [watching a fleet](decisions/watching.md), [a host's memory](decisions/memory.md) |
