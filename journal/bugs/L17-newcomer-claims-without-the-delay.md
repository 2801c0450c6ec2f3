# L17. A host that had never heard the owner claimed its machines without the 20 s

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A host was stopped for 12 s while the only other one restarted. That one claimed the machines, unasked, as
soon as it had ended the lease, and a running guest lost its memory.

## Cause

The delay was given only to authors of gossiped rows. Any other owner was taken to be long gone.

## Fix

Every owner gets the delay, from when this host first learns that its lease has ended. A background
takeover now needs a delay that has begun and ended. Before, an owner whose lease ended in the middle of
a round got none either.

## Tests

`a_host_that_never_heard_from_the_owner_leaves_it_the_same_time_to_return` saw the machine taken within
19 s. The reproduction on real processes holds.

## Cost

After a whole fleet restarts, machines that nobody asks for are `orphaned` for 20 s. A request takes its
machine over at once, as before.

## Attempts to break it

Made separately from the fix, by reading every sender of a `Take`, and looking for an orphan whose delay
never begins. Nothing was found. The reproduction on real processes holds on a later build.
