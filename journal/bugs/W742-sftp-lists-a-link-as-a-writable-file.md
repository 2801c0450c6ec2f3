# W742. SFTP listed a link as a writable file

**State:** fixed

**Found by:** a separate test of outside specifications.

**Reproduction:** wrong/sftp-lists-a-link-as-a-writable-file

## How it showed

`ls -l` showed links and pipes as plain files, and no set-id bits.

## Cause

The library's line knows only directories and nine bits.

## Fix

The server writes the letters of the mode itself.

## Test

`openssh_runs_commands_and_terminals_and_carries_files_and_git`

## Cost

None.
