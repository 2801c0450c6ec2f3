# P3302. One client that hangs up gets others in a long queue refused

**State:** open

**Found by:** a separate test of `a353ee4d`.

## Cause

By reading: after a hang-up the newest request goes first for up to a second, but `PortQueue::wait_at` reckons as if that lasted for ever.

## What was tried

No fix has been tried yet.

## Known issue

If a client resets its connection while requests wait about 6 s for a guest, the oldest of those get a retryable 503 with seconds to spare, against `x-backlog`.
`testing/blackbox/known-bugs/run P3302` shows it.
