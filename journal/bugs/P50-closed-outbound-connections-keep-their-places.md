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
A connection with data that the far end has yet to take keeps its place until that end reads or goes, so that the upload keeps its tail. It still loses that, with a reset, if the server speaks twice after the guest has gone and before it reads, as it would with any closed socket.

## The first fix lost the tail of an upload

**Found by:** a tester of this fix.

The host took an upload for passed on once it was in its own kernel, and closed the socket when the guest had forgotten it. If the server then spoke before it read, or stayed silent for 7 minutes, it got a reset in place of the tail.

The socket is now kept until all of its data has been sent.

## A stalled upload still kept its place

While the host waited to write to a server that read nothing, it did not look at the guest's side. Both earlier fixes tied two things
together that a kernel keeps apart: the guest's place, and the life of the socket.

The host now watches the guest's side from the start. A connection that the guest resets, or sleeps on, is reset at once. One that it ended in good order and then forgot
becomes an orphan of the host's (`crates/vm/qemu/src/net/orphan.rs`). It keeps the guest's place for 5 s, so that a guest which fills the host with orphans cannot cost
another the tail of an ordinary upload. A host keeps up to 256 orphans, each for 15 minutes, and resets the rest.

`an_upload_that_its_guest_has_ended_gives_up_its_place_and_still_arrives_whole`, `a_stalled_upload_that_its_guest_resets_or_sleeps_on_is_reset_at_once` and
`a_forgotten_upload_is_reset_once_there_is_no_room_or_time_for_it` replace the script, and the test that had the connection keep its place for 600 s. The upload must still arrive whole after that long.
