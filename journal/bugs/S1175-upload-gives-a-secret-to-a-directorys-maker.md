# S1175. An upload gave a private file to the account that had made its directory and its name

**State:** fixed

**Found by:** reading the fix of S1090.

## How it showed

`nobody` made `/volume/keys`, and an empty file in it. `roost cp` of a file of mode 600 onto that name succeeded, and `nobody` could read the copy.
On `4f9b157d` it stayed private. The fix of W822 brought this, and [S1090](S1090-cp-gives-a-secret-to-whoever-made-the-name.md) left it.

## Cause

Every account can make a directory at the top of `/volume`. The agent took such a directory for a service's data, so the copy kept the old file's owner.

## Fix

Nothing tells the two kinds of directory apart, so the source's mode decides. If that does not let all read, the copy keeps no owner but the call's user or root,
wherever it goes (`stage_over` in `crates/guest/agent/src/files/transfer.rs`).

A stream has no mode of its own, and neither has MCP's `write_file`. They edit the file that is there, as before. For a stream, `roost cp` now sends no mode, where it sent the old file's.

## Test

`linux::commands::a_copy_gives_nothing_to_an_account_that_has_made_its_name`

## Cost

A private file that is meant for a service needs `--user`, as on `4f9b157d`.
