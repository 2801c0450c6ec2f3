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

A connection whose peer does not answer is reset, which drops that queue. Bytes that the owner's kernel had received before the break may still reach the guest, as on any connection.

## Test

`what_was_sent_to_a_peer_that_was_given_up_does_not_arrive_when_the_cut_ends`

## Cost

None.
