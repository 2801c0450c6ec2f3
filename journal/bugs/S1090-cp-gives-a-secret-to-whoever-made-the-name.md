# S1090. An upload gave a private file to the account that had made its name

**State:** fixed

**Found by:** a separate test of the fix of W822.

**Reproduction:** security/cp-gives-a-secret-to-whoever-made-the-name

## How it showed

`nobody` made an empty `/tmp/key`. A file of mode 600 that `roost cp` put there was then `nobody`'s. MCP's `write_file` did the same, and a hard link
or a mode of 666 kept an upload of E2B's open to that account.

## Cause

An upload trusted whatever file had the name, and passed on its owner, its mode and its inode.

## Fix

A file of another account than the call's user or root is not trusted if the nearest directory above it that has another owner can be written by all.
A new inode takes its name (`stage_over` in `crates/guest/agent/src/files/transfer.rs`). With an older agent, `write_file` does not give such a file back.
The kernel's `fs.protected_regular` refuses such a write, but these uploads have always succeeded.

An account's own directory under `/volume` is trusted, since nothing tells it from a service's data, whose owner must stay (W822).

## Test

`linux::commands::a_copy_gives_nothing_to_an_account_that_has_made_its_name`, and `crates/server/cli/tests/sdks/mcp_endings.py`.

## Cost

A service's file in `/tmp` or at the top of `/volume` changes its owner, unless the call names that owner as its user.
