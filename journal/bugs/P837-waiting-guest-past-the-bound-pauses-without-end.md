# P837. A waiting guest that did not fit in `--paused-mib` was paused and thawed without end

**State:** fixed

**Found by:** a separate test of the front door.

**Reproduction:** promised/waiting-guest-past-the-bound-pauses-without-end

## How it showed

With one silent WebSocket, the machine was saved once in every idle timeout.

## Cause

Its owner did not know why it had thawed the guest.

## Fix

Want of room is [a reason to run](../decisions/reasons-to-run.md). It lasts until there is room, or until a connection carries something or ends.

## Test

`a_waiting_guest_that_has_no_room_runs_until_there_is_some_or_its_connection_ends`

## Cost

None.
