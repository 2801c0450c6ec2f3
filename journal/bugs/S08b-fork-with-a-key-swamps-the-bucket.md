# S8b. Forks with a key read the bucket outside the budget for lookups

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

With the token of a deleted machine, every fork with an `Idempotency-Key` bought three calls to the
bucket. A flood of them made a neighbour's volume writes take seconds.

## Cause

A fork with a key first read the new name's log, to see whether it was a repeat. That read, and the same
one after a refused create, passed no budget.

## Fix

The read is a lookup like any other. So that ordinary forks do not use the budget up, it is made first
only if the replica has the name, and otherwise only after a refusal. A repeat that the replica has missed
gets its first answer from the host that it is offered to.

## Tests

`floods::forks_with_a_key_keep_to_the_budget_for_lookups`: without the fix, 5,000 forks cost 12,505
listings. In the reproduction on real processes, 10,000 forks cost 4,766 reads, of the 6,284 allowed.

## Cost

Past the budget, a repeat or a refused create with a key gets 503. A repeat that the replica has missed
saves its parent once more.
