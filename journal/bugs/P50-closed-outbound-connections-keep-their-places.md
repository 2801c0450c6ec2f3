# P50. Outbound connections that a guest had closed kept their places for ever

**State:** partly fixed

**Found by:** a tester of the clients and connectors, on `7ef4810f`.

**Attacked:** yes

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
A connection with data that the far end has yet to take keeps its place until that end reads or goes, so that the upload keeps its tail. It still loses that, with a reset, if the server speaks twice after the guest has gone and before it reads, as it would with any closed socket.

## The first fix lost the tail of an upload

**Found by:** a tester of this fix.

The host took an upload for passed on once it was in its own kernel, and closed the socket when the guest had forgotten it. If the server then spoke before it read, or stayed silent for 7 minutes, it got a reset in place of the tail.

The socket is now kept until all of its data has been sent. `but_it_outlasts_the_guest_until_the_server_has_taken_the_upload` failed without that.

## What is left

While the host waits to write an upload to a server that reads nothing, it does not look at the guest's side. So such a connection keeps its place though the guest has reset it, or has slept. `testing/blackbox/known-bugs/P50-stalled-uploads-keep-their-places.py` shows that.
The host would have to tell a reset from an orderly end before it has read up to either, which has not been tried.

Since the correction above, 256 uploads that were closed in good order, and that a hung server does not read, use up the places too.

## Known issue

An outbound upload that a hung server never reads keeps its place until that server reads or goes, even if the guest has
reset it or has slept. With 256 of them the guest can reach nothing. No fix has been tried.

Shown by `testing/blackbox/known-bugs/P50-stalled-uploads-keep-their-places.py`.
