# P661. A tunnel was cut if its reader paused for over a minute

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** promised/paused-reader-loses-its-tunnel

## How it showed

After a pause of 75 s, `roost proxy` said that its host had gone.

## Cause

The task that lifts TCP's timeout for a living reader ended when a connection became a WebSocket.

## Fix

It goes on for as long as the socket is open.

## Test

`a_tunnels_client_may_read_nothing_for_over_a_minute`

## Cost

None.
