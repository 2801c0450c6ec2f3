# P3531. A drain or a SIGTERM stops machines while only the bucket's writes fail

**State:** open

**Found by:** a separate test of `3b5dbbb0`, in which the bucket answered every write with 503 for 22 s.

## Cause

Since [P3291](P3291-drain-in-an-outage-stops-machines.md), a move checks that the bucket answers before it stops a guest. But that check, `is_bucket_answering` in `machine/hand_over.rs`, only reads the lease.
So it passes, and the guest is stopped for a release that cannot be written.

## What was tried

No fix has been tried yet. The check would have to rest on a write.

## Known issue

If a host is drained or gets SIGTERM while the bucket serves reads but refuses writes, requests to its machines wait or get a retryable 503, even within the ride-out.
`testing/blackbox/known-bugs/run P3531` shows it.
