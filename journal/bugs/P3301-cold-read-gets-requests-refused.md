# P3301. A large read of a cold disk gets an idle server's requests refused

**State:** open

**Found by:** a separate test of `a353ee4d`.

## Cause

Inferred: `Permit::activity` says `Reading` for any process's read, and `GuestLimit::on_look` then exempts no request.

## What was tried

No fix has been tried yet.

## Known issue

While any process in a guest waits for its disk to come from a slow bucket, its server is given only a few requests at once, though they only wait. Others wait in the
host or get a retryable 503, against `x-backlog`.
`testing/blackbox/known-bugs/run P3301` shows it.
