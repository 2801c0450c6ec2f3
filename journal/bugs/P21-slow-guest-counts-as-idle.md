# P21. A guest that was slow to say that it was busy was put to sleep

**State:** fixed

**Found by:** a tester who followed up what earlier testers had suspected, on `dec3641f`.

**Attacked:** by reading

## How it showed

A guest with a `--keep-awake` command was stopped for 3.5 s at a time, and was found paused. A host that leaves asks the
same question, but one attempt to stage that case held.

## Cause

No answer within 2 s counted as idle.

## Fix

It counts as busy. A guest that never answers could not sync, and so did not sleep before either.

## Test

`linux::state::a_guest_that_is_slow_to_say_that_it_is_busy_is_not_taken_for_idle`

## Cost

An idle guest that is slow to answer sleeps later, and is woken unasked after a move.
