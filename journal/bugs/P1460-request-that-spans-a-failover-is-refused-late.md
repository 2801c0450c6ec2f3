# P1460. A request that spans a failover can be refused late

**State:** open

**Found by:** a fresh seed in `scripts/test`, on `967dc1e6`.

## Known issue

With 39 simulated hosts on one core, in a partition, a request got its 503 after 12.6 s. `testing/blackbox/known-bugs/run P1460` shows it.

## Cause

It is only partly traced, from `roost-sim --trace --seed 93331581066933`. The owner was paused 0.9 s after the request arrived. The request's host claimed the machine 4.6 s in,
its reads of the bucket then timed out, and it gave the wake up 8 s after the claim. So the request's deadline seems to begin again at a claim, while the oracle's does not.
The promise counts from when the machine has a live owner, and which of the two is wrong has not been settled. No fix has been tried.
