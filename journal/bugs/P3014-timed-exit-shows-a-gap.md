# P3014. A timed exit on a slow bucket can make a webhook report a loss that did not happen

**State:** open

**Harm:** low

**Found by:** a separate test of the fix of L3250, which leaves this.

## Cause

Inferred: the hand-over of events takes the time in which the lease was to be ended with the mark that it owes none.

## What was tried

No further fix has been tried yet.

## Known issue

With `--exit-within-s 9`, a bucket that takes 0.55 s a call and a stalled upload, a webhook gets all its events, and may still show `gap_unix_ms` or `given_up`.
`testing/blackbox/known-bugs/run P3014` shows it.
