# H31. A fork spun on a host that had begun to lag

**State:** fixed

**Found by:** the simulator, in seed 138644852121326, on `f9b1cd6e`.

**Attacked:** yes

## How it showed

A host ran again after a stop of 7.5 s. One of its forks was tried again and again with no pause, and the simulator stopped at a task that spins.

## Cause

A fork is begun again if its share has closed, for as long as it had time when it came. But a host that lags brings its deadlines nearer, so each try was refused at once.

## Fix

It is begun again only while the present deadline leaves time, and after a pause of 20 ms.

## Tests

`a_fork_whose_host_has_begun_to_lag_until_too_late_for_it_does_not_spin`, in the simulator, counted 62,918 polls without the fix.

## Cost

A fork whose share closes under it takes 20 ms longer.
