# P1410. A crash forgot a wake that came beside a commit

**State:** fixed

**Found by:** a separate test of the fix of [P1270](P1270-warm-wake-waited-for-the-bucket.md).

**Reproduction:** promised/wake-beside-a-commit-is-forgotten

## How it showed

A request woke a Linux machine with no idle timeout while a PATCH was being written. Its host was killed, and the machine stayed suspended.

## Cause

While any commit was queued, the owner did not know which entry the wake followed. It queued the mark and told nobody.

## Fix

The log writer orders wakes and entries under one lock. A wake names the last entry that was built, and counts whether or not that lands.
Every job that was queued before the wake keeps its mark, even a sleep. A later suspend has a later entry, which voids the wake.

## Test

`a_wake_beside_a_commit_outlives_its_host_and_undoes_no_later_suspend`.

## Cost

Such a wake now waits for its witnesses like any other, for 250 ms at most.
