# W1092. MCP's timeout killed a server whose command had exited in time

**State:** fixed

**Found by:** a separate test of the fix of W810 and W815.

**Reproduction:** wrong/mcp-kills-a-server-that-looks-like-a-filter

## How it showed

`echo password | sudo -S server &` was answered only at a timeout of 8 s, with the exit code 0, and the server was gone.

## Cause

The agent took the server for a filter, and waited for its output. The agent's timer and MCP's both ran on during that wait, and killed the cgroup.

## Fix

A timeout kills only while the command's own process runs. After its exit, the timeout only ends the wait for a filter.

## Test

`a_timeout_spares_what_a_command_that_has_exited_has_left` in `crates/server/cli/tests/sdks/mcp_endings.py`

## Cost

Such a server still delays its command's end by 10 s if it holds the output. The kernel shows no difference between it and a filter that is slow to begin,
and a shorter wait would drop that filter's output (W815).
