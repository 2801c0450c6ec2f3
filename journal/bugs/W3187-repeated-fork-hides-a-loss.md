# W3187. A repeated fork hid that its parent had gone back

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

After a crash, a fork's first answer had `Roost-Went-Back`, and its repeat did not. A client that had lost the first took the fork for a copy of its writes.

## Cause

The header came from a save in the same call, and a repeat makes none.

## Fix

The date is stored in each fork's birth. The simulator's oracle now compares it between repeats, which it had excused.

## Test

`a_repeated_fork_is_told_of_its_parents_crash_only_if_the_first_attempt_was`

## Cost

None beyond [W3186](W3186-repeated-fork-changes-memory-kept.md).
