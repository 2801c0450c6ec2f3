# W8e. Input that paused for a minute failed, and the host was blamed

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

A request whose body paused for 70 s got 502, "machine m or its host failed during the request".

## Cause

Any body that paused for 60 s was broken off. That broke the connection to the guest, and the broken
connection was all that the router saw.

## Fix

A body that comes with a token may pause for as long as it likes, as a WebSocket may, unless it has a
length of up to 128 KiB. TCP's keepalive finds a client that has gone. A body that does fail at the client's
end gets a 502 that says so.

## Tests

`an_upload_with_a_token_may_pause_for_as_long_as_it_likes` and
`odd_clients::an_upload_that_its_client_breaks_off_is_not_blamed_on_the_machine`.

## Cost

An upload with a token that has stalled keeps its machine awake, and one of its 128 places, until its client
goes.
