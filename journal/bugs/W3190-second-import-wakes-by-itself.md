# W3190. The machines of a second import ran their schedules with no call

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

Machines that shared packs with those of an earlier import woke by themselves, beside their originals.

## Cause

A schedule was held while no pack was later than the machine's birth. A pool that is made a second time has later positions, but in a log of its own.

## Fix

Only the machine's own packs are compared.

## Test

`only_a_later_pack_of_its_own_ends_the_hold_on_an_imported_machines_schedule`

## Cost

None.
