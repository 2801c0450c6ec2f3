# P3300. A few dozen slow requests get the quick ones behind them refused

**State:** open

**Harm:** high

**Found by:** a separate test of `a353ee4d`.

## Cause

By reading: `QueueTicket::step` refuses for good by the pace of the last 24 to 64 turns.

## What was tried

No fix has been tried yet.

## Known issue

If about 40 requests that keep a guest's processor busy come just ahead of over 100 quick ones, many of those get a retryable 503 though all had time. That is against
`x-backlog`.
`testing/blackbox/known-bugs/run P3300` shows it.
