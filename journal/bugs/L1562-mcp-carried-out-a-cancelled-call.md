# L1562. `roost mcp` carried out a call long after it was cancelled

**State:** fixed

**Found by:** a separate test of the fix of P1591, which caused it.

**Reproduction:** lost/mcp-carries-out-a-cancelled-call

## How it showed

A `delete_machine` was cancelled while the host was down. The host came back 5 s later, and the machine was deleted.

## Cause

Only `run` heeded a cancel. The other tools went on repeating their requests.

## Fix

A cancel drops any other tool, wherever it has got to. A request that has already left may still take effect.

## Test

`mcp_does_not_send_a_call_that_was_cancelled_while_its_host_was_down`

## Cost

None.
