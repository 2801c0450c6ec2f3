# H802. `roost mcp` stayed with a host that was cut off

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** stuck/mcp-stays-with-a-cut-off-host

## How it showed

Every tool failed after 30 s, though other hosts in `ROOST_URL` were well. So did a `roost cp` that was under way.

## Cause

Both left a host only if no connection could be made.

## Fix

Both go on to the next host after any refusal or lost answer. The tools also repeat a read, a kill or an attach whose answer was lost.

## Test

`crates/server/cli/tests/sdks/mcp_answers.py`

## Cost

None.
