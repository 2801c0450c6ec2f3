# S650. One client got another's answer, or read its body

**State:** fixed

**Found by:** a separate test of the front door.

**Reproduction:** security/answer-goes-to-another-client

## How it showed

With Python's stock server in a guest, a stranger got a 400 that quoted another client's password, and chose the file that the owner got.

## Cause

The server did not read a GET's body, and the host gave that connection to the next client.

## Fix

[Connections to a user's server are private](../decisions/private-connections.md) to one client's connection, and end after a body.

## Test

`what_one_client_leaves_on_a_connection_to_a_guest_never_touches_another_client`

## Cost

See [the decision](../decisions/private-connections.md#the-cost).
