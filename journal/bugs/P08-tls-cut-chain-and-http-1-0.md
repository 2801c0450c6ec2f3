# P8. A cut chain of certificates was served, and HTTP/1.0 failed its handshake

**State:** fixed

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** by reading

## How it showed

A chain that was cut off inside its second `BEGIN` line was served as the leaf alone. A client that offered
only `http/1.0` in its handshake, as `curl --http1.0` does, was refused.

## Cause

The parser takes a line that does not yet say `-----BEGIN ` for a comment. The listener offered only `h2` and
`http/1.1`.

## Fix

A file that ends in the beginning of such a line is unusable, and the old certificate is kept. One that is
cut exactly between two certificates cannot be told from a shorter chain. The listener offers `http/1.0` too.

## Tests

`a_chain_that_is_cut_anywhere_in_its_second_certificate_is_refused` and
`https::a_client_of_http_1_0_is_answered_after_it_has_shut_down_its_sending_half`.

## Cost

None.
