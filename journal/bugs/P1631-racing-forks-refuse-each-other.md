# P1631. Forks that race for one name can all be held up

**State:** open

**Found by:** a fresh seed, on `afc938b6`. It has been seen only in the simulator, where `b0090e60` has it too.

## Cause

It is only partly traced, from `roost-sim --trace --seed 208800518790233`. Four calls forked one parent to one name, through three hosts, and the only faults were two drains.
That name's log got four tombstones in 8 s, and no birth. So the calls seem to abort each other's births. No fix has been tried.

## Known issue

If several forks race for one name, one can get a retryable 503 after 9 s though nothing has failed, against `all-answer`. `testing/blackbox/known-bugs/run P1631` shows it.
