# H1252. A command ran on for ever after the reader of `roost exec` had gone

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** stuck/exec-command-outlives-its-reader

## How it showed

After `roost exec m -- yes | head -1`, `yes` kept a processor busy.

## Cause

`exec` only said that it was leaving, and the agent went on reading for a later `--attach`.

## Fix

The `exec` that started the command also says which of its outputs have lost their readers. The agent closes those pipes, so the next write fails, as in a local pipeline.

## Test

`linux::commands::a_command_loses_its_output_with_the_reader_of_its_own_exec_and_of_no_other`, and `linux::cuts`.

## Cost

A job that is to outlive `| head` needs `--detach` and `--attach`. A machine with an older agent keeps the bug.
