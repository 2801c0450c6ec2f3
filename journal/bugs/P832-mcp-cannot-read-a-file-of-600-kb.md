# P832. MCP's official client could not read a file of over 512 KiB at `/mcp`

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** promised/mcp-cannot-read-a-file-of-600-kb

## How it showed

`read_file` failed with "Server-sent event exceeded the 1048576 byte limit".

## Cause

Every answer was one event, and has its content twice.

## Fix

Answers are plain JSON, on which the client has no limit. Only that of `run` is an event. If control characters would make it too large, they are kept only in its structured content.

## Test

`crates/server/cli/tests/sdks/mcp_answers.py`, with 2 MiB of zeros, and with both outputs full of them.

## Cost

A client that was written by hand must read JSON as well as events, as the protocol says.
