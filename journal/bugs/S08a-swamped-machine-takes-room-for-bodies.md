# S8a. One swamped machine took all of its owner's room for forwarded bodies

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

While 1,024 bodies of 128 KiB waited for one public machine, every forwarded request with a body for
the owner's other machines got 503.

## Cause

The 128 MiB for forwarded bodies were one pool, with no share for each machine.

## Fix

The room is 256 MiB, and counts heads too. A machine may have 64 MiB of it, and as much again for
clients with no token. The last quarter is kept for machines that have under 1 MiB.

## Tests

`hoarding::bodies_that_wait_for_one_machine_leave_room_for_its_neighbours`: the neighbour got 503
without the fix. In the reproduction on real processes, none of 10 writes failed.

## Cost

One machine gets 503 past 64 MiB of waiting bodies, where it could have 128.

## Attempts to break it

A separate reading found one sibling: streamed bodies that a guest does not read had no share for each
machine ([S1](S01-clients-fill-memory.md) has the fix). It takes three swamped shares to hold the
neighbours to 1 MiB each, and 64 more to refuse them. The reproduction was run again, and holds.
