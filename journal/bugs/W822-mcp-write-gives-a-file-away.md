# W822. MCP's `write_file` changed the owner of a file that existed

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/mcp-write-gives-a-file-away

## How it showed

After an edit of a file in `/etc/sudoers.d`, `sudo` no longer worked. `roost cp` did the same.

## Cause

Both used E2B's upload, which gives the file to the call's user.

## Fix

An upload with `keep_owner`, and any batch, gives only a new file to that user. `write_file` also looks at the owner first, and gives the file back if an older agent has changed that.
[S1090](S1090-cp-gives-a-secret-to-whoever-made-the-name.md) excepts a file that any account could have made.

## Test

`crates/server/cli/tests/sdks/mcp_endings.py`, with this agent and with that of `4f9b157d`, and `linux::commands::a_copy_changes_no_files_owner_and_takes_no_mode_from_a_redirection`.

## Cost

`write_file` makes one more small call. With an older agent the file has the wrong owner for a moment, and `roost cp` keeps the bug.
