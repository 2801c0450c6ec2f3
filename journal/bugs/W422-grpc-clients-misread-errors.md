# W422. gRPC clients misread Roost's own errors

**State:** fixed

**Found by:** [a separate check](../runs/sharing-and-reaching-check.md).

## How it showed

A missing machine was `UNIMPLEMENTED`, without Roost's message, and a stream that a move cut was `INTERNAL`.

## Cause

Errors were sent as HTTP statuses with JSON, and a cut as a reset of the stream.

## Fix

A gRPC call gets `grpc-status` and `grpc-message`: in its head if it is refused, and in trailers if it is cut.

## Test

`a_grpc_call_reaches_its_guest_in_http2_with_its_streams_and_trailers`
