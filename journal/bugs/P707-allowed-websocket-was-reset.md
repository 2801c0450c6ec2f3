# P707. A WebSocket whose first message was compressed and in fragments was reset

**State:** fixed

**Found by:** a separate test of outside specifications

**Reproduction:** promised/allowed-websocket-is-reset

## How it showed

The host reset such a connection to an allowed domain, and called its request malformed.

## Cause

Frames were told from requests by a first byte that is not printable, and such a frame begins with `A` or `B`.

## Fix

After those two letters the second byte decides, which in a client's frame has its high bit set.

## Tests

`a_websocket_may_begin_with_a_fragment_of_a_compressed_message`.

## Cost

None.
