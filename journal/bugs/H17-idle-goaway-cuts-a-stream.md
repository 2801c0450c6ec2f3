# H17. A connection in HTTP/2 was taken for idle while a stream was open

**State:** partly fixed

**Found by:** a tester of the clients, on `6a99c521`.

**Attacked:** yes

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

## What is left

A host that exits, or is near its limit on connections, still sends a GOAWAY with streams open. So a SIGTERM fails the calls
that undici 7 has in flight through that host, though the host would serve them to their end. That breaks `drain` and `e2b`.
`testing/blackbox/known-bugs/H17-sigterm-fails-calls-of-undici-7.py` shows it with a command of 8 s, which ends well in HTTP/1.1.

No fix has been tried. HTTP/2 has no other way to send new requests elsewhere. To hold the GOAWAY back until no stream is open
would have a busy connection, such as a load balancer's, bring new requests until the host must exit and cut them.

## Known issue

With a certificate, E2B's JavaScript SDK on a Node below 22.19 fails the calls that it has in flight through a host that
exits on SIGTERM, or is near its limit on connections. Its HTTP client takes a graceful GOAWAY for a failure.
`httpVersion: "1.1"` avoids it.

Shown by `testing/blackbox/known-bugs/H17-sigterm-fails-calls-of-undici-7.py`.
