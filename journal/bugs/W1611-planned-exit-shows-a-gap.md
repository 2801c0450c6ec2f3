# W1611. A planned exit can show a webhook a gap, though it lost no event

**State:** fixed

**Found by:** a separate test of the fix for [W1510](W1510-crash-left-a-webhooks-figures-unchanged.md), on real processes.

**Attacked:** yes

By three exits at once on a slow bucket, with heirs of both builds, and with heirs that exit in turn.

## How it showed

A webhook's receiver was failing. One host got SIGTERM while each call to the bucket took 0.7 s, or eight got it together at 0.15 s. Each exited with 0, and every event came later.
Yet the webhook showed a `gap_unix_ms`, and with eight hosts a `given_up` of 22 to 27 of its 48 events.

## Cause

An exiting host's last tally is three calls in a row, and all hosts write to the one record. `write_last_tallies` in `crates/core/node/src/deliveries/tallies.rs` has 2 s for all its tries.
If none lands, the host's earlier tally still says that its events wait there, and they count as given up. `Deliveries::finish` also makes that failure a gap.

The false gap is a regression of `a63bedd6`, the fix for W1510. The false `given_up` is older than that change.

## Fix

An exit no longer depends on the shared record. The object in which it leaves its events, which is one uncontended write, also names the records that may
still count them as waiting. Its heir corrects those before it deletes the object. Until then a reader sees from the ended lease that nothing was lost.
The last tally is still tried, but its failure is a gap only if events were given up and not yet recorded.

It costs one read of a lease, for each host that has gone with events waiting, when a webhook is shown. If the heir is a host of format 6, it corrects nothing,
and `given_up` can still be too high. See [the options](../decisions/stored-documents.md#a-planned-exit).

## Tests

`a_planned_exit_on_a_slow_bucket_shows_neither_a_gap_nor_a_loss`
