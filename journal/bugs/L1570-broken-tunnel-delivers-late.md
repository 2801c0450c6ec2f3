# L1570. A broken tunnel's bytes arrived 20 s later

**State:** fixed

**Found by:** a separate test of the core, which checked a record of requests.

**Reproduction:** wrong/broken-tunnel-delivers-20-s-later

## How it showed

The link between a relay and an owner was cut for 14 s. A client wrote to a volume through a tunnel, saw the break, and wrote newer data through another host.
The first write reached the guest 21 s after the break, and overwrote the acknowledged one.

## Cause

The relay gave its connection up with a plain close, so its kernel went on retransmitting what was in its queue.

## Fix

While a connection to a peer carries a stream, its close is a reset, which drops that queue. The kernel does that at an exit or a kill too.
The owner's kernel probes a quiet connection after 5 s, and so finds out once the cut has ended.

A first fix asked for the reset only when pings had failed. A separate test showed that a SIGTERM early in the cut got round it, and that the lost reset kept the machine awake for 40 s.

Bytes that the owner's kernel had received before the break may still reach the guest, as on any connection.

## Test

`what_was_sent_to_a_peer_that_was_given_up_does_not_arrive_when_the_cut_ends`, and `a_peer_soon_notices_a_connection_that_was_given_up_during_a_cut`.

## Cost

Each idle connection between hosts carries a probe every 5 s, where it was 45.
