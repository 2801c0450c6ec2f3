# P6. A delete that was refused left its host with more machines than slots

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A full host took an orphan over in order to delete it. The claim was answered after the call's deadline,
so the delete was refused, and the host went on serving the machine.

## Cause

A delete needs no free slot, and nothing gave the extra slot back if the delete did not happen.

## Fix

A machine in an extra slot is released as soon as the call that it was taken for has been refused.

## Tests

`a_full_host_does_not_keep_an_orphan_that_it_took_for_a_delete_which_was_refused` found two machines on a
host with one slot. The reproduction on real processes holds.

## Cost

None.

## Attempts to break it

Made separately from the fix, by reading: an extra slot that outlives its delete and goes to the next machine
of that name, and a lease that ends between the claim and the delete. Nothing was found. The reproduction on
real processes holds on a later build.
