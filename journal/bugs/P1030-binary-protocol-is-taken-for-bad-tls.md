# P1030. A binary protocol was reset if its first byte was TLS's

**State:** fixed

**Found by:** a separate test of the clients.

**Reproduction:** promised/binary-protocol-is-taken-for-bad-tls

## How it showed

A first message of 278 bytes in MongoDB's style, to an allowed domain, was refused as a malformed TLS hello.

## Cause

The first byte alone decided what was TLS. By the same mistake, a hello behind a warning record was taken for another protocol, and was judged by its address alone on ports other than 80 and 443.

## Fix

The records are read until they show whether they hold a client's hello. Their version does not decide, since some servers ignore it.

## Test

`a_message_that_begins_with_its_length_is_not_taken_for_tls`, `no_hello_that_a_lenient_server_would_read_passes_for_another_protocol`

## Cost

Bytes that a lenient server could take for a hello are still refused. Of random openings that is about one in 65,536, where it was one in 256.
