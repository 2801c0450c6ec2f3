# H652. A kept connection starved other requests to a server with one thread

**State:** fixed

**Found by:** a separate test of the front door.

**Reproduction:** stuck/kept-connection-starves-other-requests

## How it showed

A request waited 25 s while 118 later ones were served at once.

## Cause

The server accepts a second connection only once the first is closed, and each use of the first began its idle time again.

## Fix

While a new connection has had no answer, [older ones give way](../decisions/private-connections.md#servers-with-few-threads).

## Test

`a_client_that_never_rests_does_not_keep_others_from_a_server_with_one_thread`

## Cost

See [the decision](../decisions/private-connections.md#the-cost).
