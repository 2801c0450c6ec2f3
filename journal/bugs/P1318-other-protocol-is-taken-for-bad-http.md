# P1318. Another protocol is reset if its first line is also an HTTP request's

**State:** open

**Harm:** low

**Found by:** a separate test of the clients.

**Reproduction:** promised/other-protocol-is-taken-for-bad-http

## Known issue

A connection that only a domain allows is reset if its first line is memcached's `get` of a URL, or a line of syslog that ends in `HTTP/1.1`.
So is one whose first line is compact JSON with its last space before `HTTP/`, such as `{"req":"GET / HTTP/1.1","n":1}`.
Allow the server's address instead. `known_bug_a_line_of_json_that_quotes_a_request_names_nothing`, `known_bug_memcacheds_get_of_a_url_names_nothing` and `known_bug_a_line_of_syslog_that_ends_like_a_request_names_nothing` show it.

## Cause

The host sees only the guest's bytes, and an HTTP server could take these for a request to another site at that address.

## What has been tried

| option | outcome |
| --- | --- |
| Pass a line whose first word is no HTTP token. | libmicrohttpd 0.9.75 gave `<13>web: GET /a HTTP/1.1` to its handler, with the method `<13>web:` and the path `GET /a`. |
| Pass such a line, and refuse a later `Host` or empty line. | Not built. A log would be cut off in mid-stream, and some servers take the end of the data for the end of a head. |
| Pass `get` in lower case. | Not built. With a URL that is a whole request of HTTP/0.9, for a server that ignores the method's case. |
| Pass a line whose last word goes on after its version. | Not built. A server that takes any method, and reads only the start of the version, would accept it. |
