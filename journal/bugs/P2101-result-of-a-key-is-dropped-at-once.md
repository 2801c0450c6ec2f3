# P2101. The result of a detached command, or of one with a key, was dropped too soon

**State:** fixed

**Found by:** the mix `execs` of the check from outside, on its first run, and a separate test of the SDKs.

## How it showed

After some crashes, a repeat of an `exec` got 422, "its result is no longer kept", though only two commands had ended since. Nothing ran twice.
And a client that started 40 commands, and then waited for each, got 404 for 22.

## Cause

The agent keeps 16 commands that have ended, and drops first those whose ends have been heard. Once 16 unheard ones had gathered, each that was heard went at the next start.
But it is a host that hears the end of such a command, and its client may not have.

## Fix

Commands with keys are spared apart: the last 16, and up to 64 that are under 30 s old. So are the last 256 detached ones whose ends nobody has read.
Past 64 MiB of their output, the oldest keep only their exit codes.

## Test

`the_results_of_keys_and_of_unread_detached_commands_outlast_many_later_ends`

## Cost

Their output may take up to 128 MiB of the root disk.
