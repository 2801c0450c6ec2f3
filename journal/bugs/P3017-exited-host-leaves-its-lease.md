# P3017. A starved host can exit without ending its lease

**State:** open

**Harm:** low

**Found by:** seed 146319216095129 of the simulator, the one failure among 15,000 fresh seeds. At that rate the gate's own seeds meet it for one change to the code in 14.

## Cause

It has not been traced. The host was starved, resigned one lease at 37.7 s, and exited at 42.4 s. A peer ended its next lease at 49.9 s. Whether the product or the oracle is wrong is not known.

## What was tried

No fix has been tried yet.

## Known issue

A host that exits while it is starved of CPU can leave its lease standing, until a peer ends that after the ride-out.
`testing/blackbox/known-bugs/run P3017` shows it.
