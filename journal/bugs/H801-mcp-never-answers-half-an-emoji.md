# H801. `roost mcp` never answered a call that had half of a surrogate pair

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** stuck/mcp-never-answers-half-an-emoji

## How it showed

A text that JavaScript had cut inside an emoji got no answer.

## Cause

rmcp's transport skips any line that is not JSON to `serde_json`.

## Fix

`roost mcp` reads the lines itself, and answers one that it cannot parse with an error under its id.

## Test

`crates/server/cli/tests/sdks/mcp_answers.py`, which also sends bytes that are not UTF-8, deep nesting, `NaN` and a line of 17 MiB.

## Cost

None.
