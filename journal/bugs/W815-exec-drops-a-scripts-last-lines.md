# W815. `roost exec` dropped what a script's filter printed after the script had exited

**State:** fixed

**Found by:** a separate test of public reports.

**Reproduction:** reported/exec-drops-a-scripts-last-lines

## How it showed

`exec > >(filter); seq 40` printed a few lines, exited with 0 and said nothing.

## Cause

The agent read a command's pipes for only 250 ms after its exit, since a server in the background may hold them for ever.

## Fix

The agent tells a filter from a job in the background, and waits for it (`crates/guest/agent/src/commands/drain.rs`). If a pipe is still held when it stops,
`roost exec` and MCP's `run` say that the rest is dropped. [The decision](../decisions/ending-a-command.md) has the options.

## Test

`linux::commands::output_that_comes_after_a_commands_exit_arrives_or_is_said_to_be_dropped`, and the limits in virtual time in `drain.rs`.

## Cost

A command that leaves a server which logs without a pause ends after 2 s, and not 250 ms. A machine with an older agent keeps the bug.
