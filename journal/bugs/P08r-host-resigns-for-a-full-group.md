# P8r. A host that was cut off resigned though the other side had no free slot

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

In a full fleet, a host that was cut off gave up machines that nobody could take. They then answered on
neither side.

## Cause

A caller showed only the size of its group.

## Fix

It does not show a group that has no free slot. A host that resigned for a few free slots so comes back
12 s after they are gone, and serves the machines that are left.

That a host resigns when only datagrams are blocked is no bug. It hears no gossip and has no witnesses,
and its machines move with their memory.

## Tests

`a_host_that_is_cut_off_keeps_its_machines_until_the_other_side_has_a_free_slot`, in the simulator.
`a_request_for_an_orphan_in_a_minority_is_told_the_cause` made its orphan by this bug. It now makes one
with a single free slot for two machines, and demands the same answer.

## Cost

None.
