# W381. A suspend ended a probe's tunnel as if its data were complete

**State:** fixed

**Found by:** a separate test of the record of requests.

**Reproduction:** wrong/cut-tunnel-looks-complete

## How it showed

A client that was behind with reading got 4 of 60 MiB, and `roost proxy` exited with 0.

## Cause

The kernel closes a killed process's Unix sockets in good order.

## Fix

The end of a probe's data is a reset if its process has begun to exit.

## Test

`a_suspend_is_a_break_to_a_tunnels_client_that_is_behind_with_reading`

## Cost

A host reads a file in `/proc` whenever a probe closes a connection.
