# P50. Outbound connections that a guest had closed kept their places for ever

**State:** fixed

**Found by:** a tester of the clients and connectors, on `7ef4810f`.

## How it showed

A guest tried a hung server 256 times, and closed each connection. It could then reach no other server, even after an idle sleep.

## Cause

After the guest's FIN the host waited only for the far end, and nothing watched the guest's side.

## Fix

Once all of a guest's data has been passed on, the connection ends as soon as the guest no longer has it, which a sleep also brings about.
The host sends the guest a keepalive every 5 s. A guest that has only shut down its sending half answers it, and one whose kernel has
forgotten the connection resets it.

## Tests

`a_connection_to_a_silent_server_lasts_only_while_the_guest_has_it` failed without the fix.

## Cost

A packet every 5 s for each such connection. A place is free about 65 s after the close, since Linux remembers a connection for 60 s.
A connection with data that the far end has yet to take keeps its place until that end reads or goes, so that no upload loses its tail.
