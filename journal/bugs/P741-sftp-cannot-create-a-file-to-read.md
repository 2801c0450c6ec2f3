# P741. SFTP refused lawful ways to open a file

**State:** fixed

**Found by:** a separate test of outside specifications.

**Reproduction:** promised/sftp-cannot-create-a-file-to-read

## How it showed

READ with CREAT failed, and so did APPEND with TRUNC.

## Cause

Rust's `OpenOptions` refuses them.

## Fix

The flags go to the kernel one by one.

## Test

`openssh_runs_commands_and_terminals_and_carries_files_and_git`

## Cost

None.
