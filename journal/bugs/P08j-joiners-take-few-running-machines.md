# P8j. Hosts that joined took few running machines

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

Two hosts joined one that ran 43 machines, and had none of them after 50 s.

## Cause

That much is no bug. A move closes a running machine's connections, so a new host is given sleeping machines after
5 s, and running ones only after 60 s. But it was then given them only up to half of its share, and where no machine
sleeps it stayed there for ever.

## Fix

It is given them up to four fifths of its share. The guide now tells of the wait.

## Tests

`hosts::joiners_take_a_fair_share_of_machines_that_never_sleep`, in the simulator, found a host with 15 of 90 without
the fix.

## Cost

More running machines move after a host joins a fleet in which few sleep.
