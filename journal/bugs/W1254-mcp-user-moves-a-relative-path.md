# W1254. The `user` of MCP's `write_file` moved a relative path

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/mcp-user-moves-a-relative-path

## How it showed

A write of `app.conf` with `user: root` succeeded, and `read_file` of that path gave the old contents.

## Cause

The agent takes a relative path to the home of the call's user, and `read_file` has no user.

## Fix

`write_file` first makes the path whole, from the default user's home (`crates/server/mcp/src/files.rs`).

## Test

`a_relative_path_is_the_same_whoever_is_to_own_its_file` in `crates/server/cli/tests/sdks/mcp_endings.py`

## Cost

Such a write makes one more small call.
