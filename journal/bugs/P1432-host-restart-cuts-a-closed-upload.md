# P1432. A host that was stopped cut off an upload that its guest had closed

**State:** fixed

**Attacked:** by reading

**Found by:** a separate test of the fix for S1312.

## How it showed

A guest sent data to a slow server, and closed the connection. If its host was then stopped, as in an upgrade, the server got a part and a reset, and the guest was never told.

## Cause

The host's exit did not wait for such uploads, and their sockets have a zero linger. To leave the rest to the kernel would bring back S1312.

## Fix

An exit waits for them after it has handed its machines over, within the 45 s that requests get. A restart in place waits before it gives its machines up, since they have no owner afterwards.
It then waits at most 5 s more, for those that were closed in the last moment.

## Test

`a_restart_in_place_and_an_exit_wait_for_an_upload_that_a_guest_has_closed`, with an emulated guest. The script that it replaces let its server read only after the host had exited, which no bounded wait can meet.

## Cost

A server that reads nothing holds an exit or a restart in place up for 45 s, and then gets a reset. A further signal ends the wait.
