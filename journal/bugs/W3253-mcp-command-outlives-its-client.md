# W3253. The command of an MCP client that left during an outage was never killed

**State:** fixed

**Found by:** a separate test of `a353ee4d`.

## How it showed

A client left its `run` during an outage of the bucket of 25 s. The command ran on until its timeout.

## Cause

The kill was given up after 10 s, like any call, though nobody was left to hear of that. A cancel that came while the follower was failing to attach again led to no kill at all.

## Fix

The kill of a cancelled command is repeated for an hour, which is the longest timeout. A follower that fails looks for a cancel first. At its exit, `roost mcp` waits for such kills for `--retry-s`, or for 10 s if a signal comes meanwhile.

If the process that serves the call ends before the outage does, only the timeout in the guest is left, as after a crash.

## Tests

`the_kill_of_a_cancelled_command_outlasts_an_outage_even_if_that_has_broken_its_stream`

## Cost

Such a call keeps its room on the host for as long as the outage lasts.
