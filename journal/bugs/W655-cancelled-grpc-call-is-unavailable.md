# W655. A gRPC call that its server cancelled was called unavailable, and so repeated

**State:** fixed

**Found by:** a separate test of outside specifications.

**Reproduction:** wrong/cancelled-grpc-call-is-unavailable

## How it showed

The server did its work five times. A successful call with 120 trailers also failed.

## Cause

Every reset by a guest became a 502, and trailers were held to HTTP/1's number of headers.

## Fix

A reset gets the status that gRPC's specification gives it, before the answer or during it. Trailers in HTTP/2 are limited only by their size.

## Test

`a_grpc_call_reaches_its_guest_in_http2_with_its_streams_and_trailers`

## Cost

None.
