# P840. Python's `httpx` in HTTP/2 failed a request when its host restarted

**State:** fixed

**Found by:** a separate test of the fixes.

**Reproduction:** promised/rolling-restart-behind-haproxy-fails-http2

## How it showed

In a rolling restart behind HAProxy, each of its connections failed one request.

## Cause

hyper ends a connection with a GOAWAY, a PING and another GOAWAY, and httpx reads nothing after the first.

## Fix

httpx is known by its first `WINDOW_UPDATE`. It gets one GOAWAY, when no stream is open, which names the last stream that was read. It sends any later one again.

That alone still failed every upload that was larger than a stream's window, and requests that overlapped, since httpx repeats only a request that it has
written whole. So the GOAWAY goes with the end of a response if the client makes one request at a time, and otherwise once it has fallen silent.

## Test

`a_client_that_reads_nothing_after_a_goaway_gets_one_that_follows_all_its_responses`

## Cost

Its new requests may wait for up to 2 s, once, for the open ones to end. If they do not, it is served until none is open.
Requests that overlap may wait 2 s more.
