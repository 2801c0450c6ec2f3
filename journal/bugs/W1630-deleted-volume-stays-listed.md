# W1630. A deleted volume can stay in a host's list after many faults

**State:** open

**Found by:** a fresh seed, on `bd7104ed`. It has been seen only in the simulator.

## Cause

It is only partly traced, from `roost-sim --trace --seed 234824156539845`. The volume was made and deleted twice while the bucket was failing, and each time a copy of its first entry landed after its tombstone.
Hosts were then killed. Two minutes after the last fault, a host that had started afterwards still listed the volume.

The seed passes on `b0090e60`, but its schedule is another there, so that does not show whether the bug is new. The check that [W1373](W1373-restarted-host-lacks-its-own-writes.md) added has not been ruled out.
No fix has been tried.

## Known issue

After a failing bucket and crashes, a host can go on listing a volume that was deleted, against `converge`. `testing/blackbox/known-bugs/run W1630` shows it.
