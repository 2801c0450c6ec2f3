# S740. `ssh-config` joined the last line of its user's file

**State:** fixed

**Found by:** a separate test of public reports.

**Reproduction:** reported/ssh-config-joins-the-last-line

## How it showed

OpenSSH refused the file, or gave Roost's settings to the user's last host.

## Cause

The output began with `Host`, and many files have no newline at their end.

## Fix

It begins with a newline.

## Test

`openssh_runs_commands_and_terminals_and_carries_files_and_git`

## Cost

None.
