# W17. Creates in a full fleet took the slots of a restarted host's machines

**State:** fixed

**Found by:** a tester of the core.

**Attacked:** yes

## How it showed

A host of a full fleet was restarted. Creates got 201 in the next 20 s, and its own machines then had no
slot until something was deleted.

## Cause

A slot counted as free until a machine was claimed for it, and orphans are left alone for 20 s.

## Fix

A host gives a new machine a slot only if the fleet's other free slots are enough for the orphans in its replica
(`crates/core/node/src/machine/spare_slots.rs`). Orphans that it could not run itself do not count against its slots.
The machines of an incarnation count as orphans once another is alive at its address. A host whose replica has not
caught up takes no new machine.

The replica is only a hint, so such a create gets 503. It gets 507 once the orphans have taken the slots.

## Tests

`a_create_gets_only_the_slots_that_a_restarted_hosts_orphans_do_not_need` failed without the fix. The
reproduction on real processes holds.

## Cost

For the 20 s, a fleet that is full but for its orphans answers a create with 503 and not 507. A damaged orphan, which no host
takes, keeps a slot for itself until it is restored or deleted, and so keeps that 503 going. While orphans may outnumber
the free slots, a host that is offered machines goes through its replica up to twice a second.

No count is exact without a central one. If some slots really are spare, creates on different hosts can each take the
last of them before gossip has told of the others. That is at most what arrives in one round of gossip.
