# P2620. A rolling restart of a busy fleet never became `settled`

**State:** fixed

**Found by:** the benchmark of the peak load.

## How it showed

A restart that waited for every host to be `settled` [did not end within its run](../runs/peak-in-turn.md), where the release before took 170 s.

## Cause

This is inferred, and was not traced. `settled` needs a moment at which no host has a move, and at the peak load [shedding by pressure and the balancer](P3298-machines-move-to-and-fro.md) kept starting new ones.

## Fix

Shedding by pressure is deleted, and the balancer gives up a move whose taker is not ready. One such restart, at 36 calls a second and 68% CPU, then took 165 s and left none of 6,997 calls unserved.
Its p99 was 11 s, which is [P1861](P1861-rolling-restart-stalls-a-busy-fleet.md). Guests were emulated, and the computer was busy.

## Tests

`no_machine_moves_because_its_host_is_short_of_cpu` covers the cause. `a_rolling_restart_that_waits_for_the_fleet_to_settle_moves_few_machines_twice` requires that the fleet settles, but it passed before too.
