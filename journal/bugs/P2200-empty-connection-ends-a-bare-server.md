# P2200. A connection that was opened ahead ended a server on a bare socket

**State:** fixed

**Found by:** a separate test of the spare connection, before any release had it.

## How it showed

A server of five lines accepted a connection, read it, and split its first line. Its second request within half a second got 502, and the server had died of an exception.
The build before the spare served every request.

## Cause

A port's trial uses a connection that ends with no request. The trial risked no request, but nothing had shown that the server expects such a connection.

## Fix

Nothing is opened ahead unless the last answer allowed keep-alive and had a `Date`. A server that keeps connections sees each of them end with no request.
Handwritten answers often allow keep-alive by mistake, and seldom have a `Date`.

## Tests

`a_server_on_a_bare_socket_gets_no_connection_without_a_request`

## Cost

A server in HTTP/1.0, or one that sends `Connection: close`, has no spare. A handwritten server that sends a `Date` in HTTP/1.1 is still tried.
