# W3026. A machine that had been told to stay awake went to sleep for good

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it shows

An update to `idle_timeout_ms: 0` was answered with `running`, and the machine then slept. Its old timeout had ended, or a move had begun, while the change was on its way to the bucket.

## Cause

The owner decided by its last commit. The sleep's entry came after the update's, and took the mark back.

## Fix

The idle timeout, `pause` and `sleep_while_waiting` are read from the record as the accepted changes will leave it. [The decision](../decisions/accepted-changes.md) has more.

## Test

`a_machine_that_is_told_to_stay_awake_just_before_its_idle_timeout_or_a_move_does`.
