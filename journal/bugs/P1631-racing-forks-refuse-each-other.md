# P1631. Forks that race for one name can all be held up

**State:** open

**Found by:** a fresh seed, on `afc938b6`. It has been seen only in the simulator, where `b0090e60` has it too.

## Cause

It is only partly traced, from `roost-sim --trace --seed 208800518790233`. Four calls forked one parent to one name, through three hosts, and the only faults were two drains.
That name's log got four tombstones in 8 s, and no birth. So the calls seem to abort each other's births. No fix has been tried.

That seed no longer has this schedule. A scenario gives the same refusal within a few schedules, when four forks also want one name for their copy of a volume, and each way to the bucket takes up to 250 ms.
At 100 ms or less it did not show. That fits a rival that aborts a birth after `BIRTH_TAKES`, which is 600 ms however slow the bucket is.

## Known issue

If several forks race for one name, one can get a retryable 503 after 9 s though nothing has failed, against `all-answer`. `known_bug_forks_that_race_for_one_name_do_not_hold_each_other_up` shows it.
