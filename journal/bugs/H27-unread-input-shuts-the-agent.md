# H27. 128 commands that had yet to read their input shut everyone out of the agent

**State:** fixed

**Found by:** a tester of the clients, on `821b80c3`.

**Attacked:** by reading

## How it showed

130 `roost exec` each had 200 kB of input for a command that was waiting for a lock. Every other call on the agent then got 503,
even the Ctrl-C for the command that held the lock.

## Cause

A call that gives input is answered once the command's pipe has taken it. Until then it kept one of the 128 places that all calls on
an agent shared. So did an upload that was waiting for its client.

## Fix

Input has 256 places of its own, one for each command that may run, and uploads have 128. The connections that are kept for the agent
rise from 128 to 768, so that there are enough for all of these while the guest's other ports are crowded.

## Tests

`calls_that_wait_for_commands_or_for_bodies_leave_room_for_those_that_end_them` failed without the fix. No test fills the connections.

## Cost

A machine may have 640 more connections, each with 256 KiB of buffers in its host. Only clients with its token can open them.
Clients that have 256 calls waiting for input to be read still hold up other input, though not signals.
