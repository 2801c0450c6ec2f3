# W1097. With an older agent, a wake killed a command of MCP's that was to go on

**State:** fixed

**Found by:** a separate test of the fix of W810.

**Reproduction:** wrong/mcp-kills-a-suspended-run-on-an-old-image

## How it showed

A command of 8 s with a timeout of 15 s was killed when its machine woke from a suspend of 15 s.

## Cause

The script that keeps the timeout went by the time of day, which a wake sets forward.

## Fix

It counts its waits of one second (`crates/server/mcp/src/kill_cgroup.sh`).

## Test

`a_clock_that_is_set_forward_brings_no_timeout_nearer` in `crates/server/cli/tests/sdks/mcp_endings.py`, with the agent of `4f9b157d`.

## Cost

In a busy guest the script's timeout comes a little late.
