# P25. A timeout that came before a wake still ended that run on the next host

**State:** open

**Found by:** a tester of the fix for P11, on `9576bf3d`.

## How it showed

In both cases a Linux machine had slept at its timeout, and was woken again.

- It had no idle timeout. It booted, and its host was killed just after answering the wake. The next host woke it and put it to sleep
  7 s later, though the guide says that such a machine runs on. With no timeout, or a crash 1.5 s later, it did.
- It had an idle timeout of 600 s, and a job kept it awake through a SIGTERM. The next host put it to sleep when the job ended, 10 s after its
  last request. That breaks `idle-sleep`. With no timeout, or no move, it ran on.

## Cause

A new owner takes any timeout in the past for one that came during the run which it carries on. The fix in
[P11](P11-left-asleep-after-a-crash.md#a-timeout-that-had-come-before-the-wake) removes such a timeout in a tick and before a move. But `mark_boot`
writes its mark a second before that tick, and `drop_spent_timeout` passes over every machine that has an idle timeout.

## Fix

None was tried. Whatever writes the mark could first remove a timeout that came before the wake, whatever the idle timeout is.

## Tests

These two, in `testing/blackbox/known-bugs`, are expected to fail:

- `P25-crash-after-a-boot-revives-a-spent-timeout.py`
- `P25-move-with-a-job-revives-a-spent-timeout.py`
