# H17. A connection in HTTP/2 was taken for idle while a stream was open

**State:** fixed

**Found by:** a tester of the clients, on `6a99c521`.

## How it showed

With a certificate, a command that E2B's JavaScript SDK ran on Node 20 failed 85 s after its connection had opened, and
its exit code never came.

## Cause

A connection counted as idle once no request had begun for 75 s, and was sent a GOAWAY. HTTP/2 lets open streams finish
after that, but undici 7 fails them at once.

## Fix

A connection is also in use while a stream is open, which is until the last frame of its response has been written. It is
closed after a whole period with none. A first request must still have come within 10 s.

## Tests

`a_connection_is_not_idle_until_its_streams_have_ended` failed without the fix.
`a_stream_whose_head_never_ends_does_not_keep_a_new_connection_open` guards the first 10 s. The tester's command of 180 s
now ends with all its output.

## Cost

A connection stays open for up to 150 s after a long stream, as it does after a short one.

## A host that exits

A host that exited, or was near its limit on connections, still sent a GOAWAY with streams open. So a SIGTERM failed the calls that undici 7 had in flight through that host, though the host would have served them to their end.

Such a client now gets its GOAWAY once it has had no stream open for 0.1 s, and is served meanwhile. That has a cost: a busy connection brings new calls until the host exits, and those that are then unfinished are cut. So only that
client is treated so.

The first idea was to go by the header `lang: js`. But the SDK sends that only to the API, and its calls to an agent have a connection of their own. They name the SDK in `User-Agent`, and not the version of Node. undici 8, which takes a GOAWAY well,
differs from 7 in that it accepts `zstd`, so a request that does is left alone.

`a_leaving_host_sends_an_old_javascript_sdk_no_goaway_until_its_call_has_ended` replaces the script that showed this with the real SDK.
