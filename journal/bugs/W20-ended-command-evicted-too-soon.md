# W20. An ended command was forgotten while its `roost exec` was on its way back

**State:** fixed

**Found by:** a tester of the clients.

**Attacked:** by reading

## How it showed

30 `roost exec` were attached through a host that got SIGTERM. Their commands ended, and another started. 14 of them then failed
with "no command has the tag", and lost their last output and their exit code.

## Cause

The agent kept only the last 16 commands that had ended, even if it expected the clients of others back.

## Fix

A command counts as running while a client that acknowledges is attached to it, or is expected back and has not been told its end.

## Test

`a_command_that_has_ended_is_kept_while_its_client_is_expected_back`, in `roost-agent`

## Cost

A command whose `exec` was killed may count against the 256 for 30 s after that. Images must be made again.
