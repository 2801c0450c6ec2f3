# P1151. A host that sent httpx away overflowed its window

**State:** fixed

**Found by:** a separate test of the fixes of P840 and L995.

**Reproduction:** promised/nudge-overflows-httpxs-window

## How it showed

When a host was unhealthy or leaving, httpx failed its overlapping GETs in HTTP/2 with "May not increment flow control window".

## Cause

Before its GOAWAY, the host nudged the client by adding 1 to the connection's window. That window is already as wide as HTTP/2 allows, unless the client has sent a body.

## Fix

The nudge is an empty frame of an unknown type, which a client must ignore.

## Test

`nudges_are_no_error_to_a_client_whose_window_is_as_wide_as_can_be`

## Cost

None.
