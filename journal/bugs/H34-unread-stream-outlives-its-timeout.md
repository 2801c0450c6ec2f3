# H34. A stream that was not read outlived its timeout, and blocked its command

**State:** fixed

**Found by:** a tester of the clients and connectors, on `7ef4810f`.

**Attacked:** yes

## How it showed

The Python SDK started a command in the background with a timeout of 5 s, and did not read its handle. The command printed 10 MB.
75 s later it was still blocked, and its sandbox, past its own timeout, was still awake.

## Cause

The agent looks at `connect-timeout-ms` only when it can send, and a host reads nothing from a guest while its client has no room.
It is the mistake of [S13](S13-unread-stream-outlives-its-token.md), for another limit.

## Fix

The host that the client came to drops a command's stream or a watch 5 s after its timeout, whether or not it is polled
(`crates/server/host/src/ingress/cut_off.rs`). The client then counts as lost, so the output comes again when it attaches.
A stream with no timeout is left alone. Existing images need no change.

## Tests

`silent_clients::a_stream_that_is_not_read_ends_at_its_timeout_and_its_output_is_kept` failed without the fix.

## Cost

One more small task for each stream that has a timeout. A client that is still reading 5 s after its timeout gets a broken stream,
and not `deadline_exceeded`. The command runs on with nobody attached, so only its last 1 MiB is kept.
