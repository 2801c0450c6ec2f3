# P16. Kept output filled a guest's memory, and every new command was killed

**State:** fixed

**Found by:** a tester of the clients.

## How it showed

In a machine of 256 MiB, 160 detached commands each wrote 1.1 MB and slept. `roost exec m -- echo hello` then ended with 137.

## Cause

Nothing limited the output that the agent kept for all commands together, and it grew to 140 MiB. Until its `exec`, a new command
shares the agent's memory, so init took it for the largest process and killed it, which freed nothing.

## Fix

Output that does not fit in the agent's memory [waits on the root disk](../decisions/agent-memory.md), so every command keeps its last 1 MiB.
Init passes over a process that has not reached its `exec`.

The first fix let kept output take a quarter of the guest's memory, and dropped the oldest past that. About 55 commands reached it in 256 MiB.

## Tests

- `each_command_keeps_its_last_mib_however_many_there_are`, in `roost-agent`, which was the expected failure
- `with_neither_room_nor_a_disk_a_client_misses_nothing_and_a_tail_is_kept`, in `roost-agent`
- `a_process_that_still_runs_this_program_is_not_blamed_for_its_memory`, in `roost-init`

## Cost

It needs a new image. A command may take 1.3 MiB of the root disk. If that is full, and other commands have the agent's memory, a detached command keeps only
its last 12 KiB, and a client that attaches is told how much is missing.
