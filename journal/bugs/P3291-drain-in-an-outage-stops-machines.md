# P3291. A drain or a SIGTERM during an outage of the bucket stops the host's machines

**State:** open

**Harm:** high

**Found by:** a separate test of `a353ee4d`.

## Cause

`drain.rs` and `leave.rs` do not ask whether the bucket answers, and a release that has begun cannot be given up.

## What was tried

No fix has been tried yet.

## Known issue

If a host is drained or gets a SIGTERM in an outage that the fleet rides out, its running machines stop, and get 503 until the bucket is back. That is against `ride-out`.
Restart no host in an outage.
`testing/blackbox/known-bugs/run P3291` shows it.
