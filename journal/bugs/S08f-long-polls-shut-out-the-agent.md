# S8f. Long polls with no token kept a public machine's owner from its agent

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** by reading

## How it showed

With 128 long polls waiting in a public machine, `roost exec` and every other request got 503.

## Cause

A guest is given 128 requests whose answers have not begun, and all ports and callers shared those.
They shared the machine's 4,096 requests in flight and a Linux guest's 1,024 connections too.

## Fix

The agent, requests with a token and requests without one each have 128. Requests without a token
are counted apart for the 4,096, and the agent has 128 connections beyond the 1,024.

Clients with no token can still keep each other waiting with 128 long polls, and SECURITY.md now
gives that number. The limit keeps requests in the host, where their deadlines count.

## Tests

Without the fix, the owner's request was refused in
`hoarding::strangers_whose_requests_wait_in_a_guest_do_not_shut_out_its_owner`,
`strangers_leave_room_for_those_who_have_a_token` and
`connections_to_other_ports_do_not_shut_out_the_agent`. In the reproduction on real processes, the
command ran beside 128 polls.

## Cost

A guest may be given 384 requests at once, where it was given 128.

## Attempts to break it

A separate reading found no way for strangers to take the agent's places. With streams whose answers
have begun, they could still take all of a Linux guest's 1,024 other connections, and so keep a token
from its other ports. So strangers now get no connection, new or idle, while a guest has that many, and 256 more
are kept for clients with a token (`strangers_connections_do_not_shut_out_those_who_have_a_token`). That costs a guest's
host up to 64 MiB more. The reproduction was run again, and holds.
