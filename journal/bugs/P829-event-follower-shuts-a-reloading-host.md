# P829. A client that followed events kept a host shut for 10 s in a restart in place

**State:** fixed

**Found by:** a separate test of ownership.

**Reproduction:** promised/event-follower-shuts-a-reloading-host

## How it showed

Every connection to the host was refused for over 10 s. An attached `roost exec` did the same.

## Cause

The host closed its port, and then waited for answers that had no end.

## Fix

It ends its streams of events, and waits for its other clients with the port open. An exit takes the same steps, in `Exit::stop_serving`.
The command line waits for a host that has answered before and now refuses connections, so an exec carries on.

## Test

`a_follower_of_events_holds_up_neither_a_restart_in_place_nor_an_exit`,
`an_attached_command_does_not_shut_a_host_that_restarts_in_place_and_is_followed_through_it`

## Cost

Clients that connect during that wait get a wait of their own, with the port closed. A restart in place begins half a second later.
