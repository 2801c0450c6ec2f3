# W809. A command that was cancelled at `/mcp` ran on

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** wrong/mcp-cancelled-command-runs-on

## How it showed

`sleep 20; rm precious` was cancelled as it began, and removed the file, in both modes of the official client.

## Cause

A present client cancels by hanging up, which a host notices only once it has sent a head. A legacy client sends a message, which went to a service that knew of no call.

## Fix

`run` sends its head at once. A host that gets `notifications/cancelled` tells every host, by a hash of the token, the session's id and the call's id.
A command is not started once its call is cancelled. [The decision](../decisions/ending-a-command.md) has the options.

## Test

`crates/server/cli/tests/sdks/mcp_endings.py`, with this agent and with that of `4f9b157d`. It also sends a cancel to another host, beside a call with the same token and id.

## Cost

A legacy cancel costs one call to each host. Hosts of `4f9b157d` refuse that call, and still cancel nothing.
