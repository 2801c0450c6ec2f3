# W810. Part of a command could outlive its timeout in MCP

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/mcp-timed-out-command-runs-on

## How it showed

`timeout 100 job | tail` went on after `timed_out: true`. So did any command whose client had closed `roost mcp`.

## Cause

The kill went to one process group. The timer was only in the process that served the call, and was also dropped if that failed to follow the command.

## Fix

The agent keeps the timeout, and kills the command's cgroup, as does its new call `Kill`. The command ends once the cgroup is empty. With an older agent, a script
does both as a second command (`crates/server/mcp/src/kill_cgroup.sh`). `roost mcp` kills its commands before it exits. [The decision](../decisions/ending-a-command.md) has the options.

## Test

`crates/server/cli/tests/sdks/mcp_endings.py`, with this agent and with that of `4f9b157d`.

## Cost

With an older agent each `run` takes two of the machine's 256 commands.
