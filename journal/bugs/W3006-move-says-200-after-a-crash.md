# W3006. A move said 200 for a machine that had lost its memory

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

The owner lost its power, and a client's request had the machine rescued during the move.

## Cause

The move compared only the hosts before and after.

## Fix

It succeeds only if the machine has the same life, and has been unbroken since the epoch in which the move began. Otherwise it gets 502, and says that the machine has gone back.

## Tests

`a_move_fails_if_its_machine_is_rescued_meanwhile`

## Cost

A move gets 502 if its new owner cannot be asked, where the replica's word used to do.
