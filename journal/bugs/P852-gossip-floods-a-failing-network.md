# P852. Hosts on a failing network gossiped 18 MB/s

**State:** fixed

**Found by:** [a run on many computers](../decisions/gossip-floods.md).

## How it showed

After every host was wiped, one computer's network failed. Its hosts resigned, and some then sent up to 18 MB/s for a few seconds.

## Cause

Three ways of sending had no rate limit: the rows that a host had queued when it resigned, the pages that it gave to members that were far behind,
and its answers to questions. The run's logs are gone. [Its report fits the first best](../decisions/gossip-floods.md#the-18-mbs), and that is no proof.

## Fix

A host that resigns sends its queue at the usual rate, under its next incarnation. Members get pages one at a time, at about 1 MB/s. Answers are limited to 500 datagrams a second.

## Test

`crates/core/gossip/tests/fleet/floods.rs` has one for each way.

## Cost

A member that lacks a whole large replica takes about 4 s to copy it, and longer if others want the same peer. A newcomer copies as fast as before.
