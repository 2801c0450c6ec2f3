# P3520. A machine is woken for a request that has gone

**State:** fixed

**Found by:** a separate review of `a353ee4d`, by reading.

## Cause

A wake waited for the CPU for a fresh 9 s, whatever became of its request. So a full host spent a restore, and then a sleep, on a machine that nobody was waiting for.

## Fix

At its turn, a wake is dropped if its request has gone and no other waits. A rescue goes on, since it has to be done anyway once its clients try again.

## Test

`a_machine_is_woken_at_its_turn_only_if_a_request_still_waits_for_it`
