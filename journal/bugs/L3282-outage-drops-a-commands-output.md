# L3282. A long outage of the bucket drops part of a command's output

**State:** open

**Harm:** high

**Found by:** a separate test of `a353ee4d`.

## Cause

Inferred: hosts refuse every attach in the outage, while the guest runs on and the agent's 30 s run out.

## What was tried

No fix has been tried yet.

## Known issue

If the bucket is away for about a minute, a running command's reader can lose much of its output, against `bucket-outage`. The SDKs' `output()` then raises `output_lost`,
and `exec` sets `truncated`.
`testing/blackbox/known-bugs/run L3282` shows it.
