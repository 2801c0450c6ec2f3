# P651. One client's 500 cost another its POST

**State:** fixed

**Found by:** a separate test of the front door.

**Reproduction:** promised/one-clients-500-loses-anothers-post

## How it showed

Behind uvicorn, 20 of 20 POSTs that followed another client's 500 got 502, and never reached the app.

## Cause

uvicorn closes after an error without saying so, and the host had already given the connection to the next request.

## Fix

[Connections to a user's server are private](../decisions/private-connections.md), and end after a status of 400 or more.

## Test

`what_one_client_leaves_on_a_connection_to_a_guest_never_touches_another_client`

## Cost

See [the decision](../decisions/private-connections.md#the-cost).
