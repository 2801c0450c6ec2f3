# W3025. A refused call kept a guest from being taken back, and a refused update marked its machine

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it shows

While its old host was stopped, a machine got a call on a missing checkpoint (404), or an update that would shrink its disk (422). It then stayed at older state when that host returned.
By reading, a refused update that had `idle_timeout_ms: 0` also had the next owner wake the machine.

## Cause

The owner noted that the machine had been seen, and queued the mark, before the log writer checked the edit. A save or a wake counted as seen before its guest could refuse it.

## Fix

The owner checks an edit before it accepts it. A call that needs the guest counts as seen only once it has what it needs. [The decision](../decisions/accepted-changes.md) has more.

## Test

`a_refused_edit_does_not_keep_a_guest_from_being_taken_back`, `a_wake_that_fails_does_not_keep_a_guest_from_being_taken_back` and `a_refused_update_writes_nothing`.
