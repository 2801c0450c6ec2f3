# W423. `ssh vole yes` never ended after its reader had

**State:** fixed

**Found by:** using it.

## How it showed

Piped into `head`, it ran for as long as its input stayed open.

## Cause

OpenSSH's client tells of a closed output only to a server that has OpenSSH's name, and russh passes that request to no handler.

## Fix

The server's name now begins with OpenSSH's, and it learns of the request from russh's log. That does not name the channel, so a connection
with several sessions is as before. To mend that too needs a change in russh.

## Test

`openssh_runs_commands_and_terminals_and_carries_files_and_git`

The test first read the command's status from its standard error, and failed once in a full run. OpenSSH's client stops writing that once both
directions of a channel are closed (`channel_pre_open`), so the last line can be lost with any server. The test now reads the status from a file.
