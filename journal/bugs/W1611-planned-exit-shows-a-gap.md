# W1611. A planned exit can show a webhook a gap, though it lost no event

**State:** open

**Found by:** a separate test of the fix for [W1510](W1510-crash-left-a-webhooks-figures-unchanged.md), on real processes.

## How it showed

A webhook's receiver was failing. One host got SIGTERM while each call to the bucket took 0.7 s, or eight got it together at 0.15 s. Each exited with 0, and every event came later.
Yet the webhook showed a `gap_unix_ms`, and with eight hosts a `given_up` of 22 to 27 of its 48 events.

## Cause

An exiting host's last tally is three calls in a row, and all hosts write to the one record. `write_last_tallies` in `crates/core/node/src/deliveries/tallies.rs` has 2 s for all its tries.
If none lands, the host's earlier tally still says that its events wait there, and they count as given up. `Deliveries::finish` also makes that failure a gap.

The false gap is a regression of `a63bedd6`, the fix for W1510. The false `given_up` is older than that change.

## What was tried

No fix was tried: it was found too late to test one.

## Known issue

If events wait for a webhook, and the bucket is slow or many hosts exit together, a planned exit can set that webhook's `gap_unix_ms` and add those events to its `given_up`. They are delivered all the same.
That is against [what is promised of events](../../docs/guide/events.md#what-is-promised). `testing/blackbox/known-bugs/run W1611` shows it.
