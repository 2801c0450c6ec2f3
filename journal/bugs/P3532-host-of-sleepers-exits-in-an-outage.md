# P3532. A host that has only sleepers exits in an outage, and they are refused

**State:** open

**Found by:** a separate test of `3b5dbbb0`, in which the bucket answered every call with 503 for 22 s.

## Cause

In `background/leave.rs`, `leave_behind` waits for the bucket before it releases a sleeper, as [P3291](P3291-drain-in-an-outage-stops-machines.md) requires. But `until_done` sees that nothing is unsaved and that no machine
has left for 5 s, and closes the host. No other host can claim the sleepers while the bucket is away.

## What was tried

No fix has been tried yet. The time in which the bucket is away should not count towards those 5 s.

## Known issue

If a host whose machines are all asleep gets SIGTERM during an outage of the bucket, it stops waking them after 5 s, and then exits with 0. Requests to them get a retryable 503, even within the ride-out.
`testing/blackbox/known-bugs/run P3532` shows it.
