# P833. A long command at `/mcp` was silent, so its client timed out

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** promised/mcp-long-run-is-silent-and-times-out

## How it showed

`sleep 310` never gave its result to the official client.

## Cause

rmcp sends no head to a present client before the tool has ended.

## Fix

The host sends the head of `run` at once, and that of any other tool after 2 s, and then a keepalive every 2 s (`crates/server/mcp/src/over_http.rs`).

## Test

`crates/server/cli/tests/sdks/mcp_answers.py`

## Cost

Three bytes every 2 s for each call that waits.
