# P3290. Machines that are handed to a new host during an outage of the bucket are refused until it ends

**State:** open

**Harm:** high

**Found by:** a separate test of `a353ee4d`.

## Cause

`balance::run` asks only whether the lease is live, and not whether the bucket answers. A release that has begun cannot be given up.

## What was tried

No fix has been tried yet.

## Known issue

If a host has joined in the minute before an outage that the fleet rides out, the machines that are due to move to it get 503 until the bucket is back, against
`ride-out`.
`testing/blackbox/known-bugs/run P3290` shows it.
