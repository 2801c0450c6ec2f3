# P3017. A starved host can exit without ending its lease

**State:** fixed

**Found by:** seed 146319216095129 of the simulator, the one failure among 15,000 fresh seeds. At that rate the gate's own seeds meet it for one change to the code in 14.

## Cause

The product was wrong. The host was starved, resigned one lease at 37.7 s, and took the next. It then reads the fleet's record again, and only after that begins to use the lease.
Its exit came in between, and ended the old lease once more. The task that would have ended the new one died with the process at 42.4 s, and a peer did it at 49.9 s.

## Fix

A host notes its next lease as soon as it holds that, and an exit ends that one. It still does not wait for a lease whose creation has had no answer, which no log or peer can name.

## Test

`a_host_that_exits_as_it_takes_another_lease_ends_that_one`, and the seed.
