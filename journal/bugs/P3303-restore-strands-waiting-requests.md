# P3303. A restore strands the requests that wait for its machine

**State:** open

**Found by:** a separate test of `a353ee4d`.

## Cause

Inferred: `send_request` does not watch `permit.closed()` while it waits in `Lane::admit`, and the requests that were cut off keep their places.

## What was tried

No fix has been tried yet.

## Known issue

Requests that wait in the host for a busy guest at a restore, a reboot or a delete can hang for 9 s and get a retryable 503, though the new guest is idle. That is against
`x-backlog`.
`testing/blackbox/known-bugs/run P3303` shows it.
