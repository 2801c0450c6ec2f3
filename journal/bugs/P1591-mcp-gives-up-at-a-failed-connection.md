# P1591. `roost mcp` gave up at a failed connection

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** promised/mcp-gives-up-at-a-failed-connection

## How it showed

Behind the guide's HAProxy, with one host of three hung, a third of the tools' new connections failed with "cannot reach". A restart of its only host lost the output of a `run`. `roost exec` carried on in both cases.

## Cause

The rule for trying a connection again was part of the other commands' loop. `roost mcp` has a loop of its own, which repeated only a 503 or a read that was in doubt.

## Fix

The rule is now `Entrance::may_come_back`, and both go by it. It applies only to a request of which nothing has left, so nothing runs twice.

## Test

`mcp_waits_for_a_host_that_restarts_but_not_for_a_wrong_url_and_sends_nothing_twice`, `mcp_tries_a_connection_again_that_is_dropped_in_its_handshake`.

## Cost

If the fleet has gone for good, a tool fails only after `--retry-s`.
