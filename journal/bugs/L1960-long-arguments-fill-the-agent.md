# L1960. Commands with long arguments filled the agent, and got other programs killed

**State:** fixed

**Found by:** a separate test of [the stated limits](../decisions/stated-limits.md), as K8.

## How it showed

In an emulated guest of 256 MiB a program held 60 MiB, and commands with 1 MB of variables each were started. By the 60th the program had been killed,
though the commands were within their 153 MiB. After the 120th a small command got no answer in 200 s. A `List` then got the agent itself killed.

## Cause

The agent kept each command's arguments and variables on its heap, for `List`, and did so for the last ones that had ended too. `List` made two more copies of them all.

## Fix

They are kept in a spool, which goes to the root disk unless there is room to spare, and `List` is answered from the spools in pieces
(`crates/guest/agent/src/commands/description.rs`).

## Tests

- `large_commands_leave_their_room_to_output_and_are_listed_whole`, in `roost-agent`. It fails if the spool is left in memory.
- `linux::exhaustion::the_agent_does_not_keep_long_arguments_in_memory`. Its steps, run by hand, left the agent with 18 MB without the fix and 6 MB with it.

With the fix the program lived beside 60 such commands, and `List` gave all their variables.

## Cost

A command of more than 4 KiB may take a file on the root disk. If that disk is full, it stays in memory as before.
