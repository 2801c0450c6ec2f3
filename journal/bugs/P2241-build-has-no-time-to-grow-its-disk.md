# P2241. On a busy computer, a build with the largest disk ran out of time to boot

**State:** fixed

**Found by:** `a_step_runs_on_the_largest_disk`, which failed three times in a row on a busy computer. Alone it took 19 s, and 31 s with the build before.

## Cause

An emulated guest needs about 20 s of CPU to grow its filesystem to 1 TiB, and every boot had 28 s. A machine is booted again by its next request, but a build fails.

## Fix

A build's boot gets one more second for every 8 GB of its disk.

## Test

`a_step_runs_on_the_largest_disk`, unchanged.
