# S1. Anyone, with no token, could fill a host's memory

**State:** fixed

## How it showed

5 MiB of HTTP/2 requests whose answers were left unread took 5 GiB, and no connection was cut. So
did streams with a shut window, a guest's heads of 60 kB, and any token's API calls that never sent
their bodies. One caller's forwarded calls could also take all 8,192 permits of an owner's peer port.

## Cause

Only the bodies of responses were charged to a connection. Nothing counted heads, streams, requests
that wait, or what hyper and rustls buffer, and API calls had no limit at all.

## Fix

- Heads and trailers in HTTP/2 are charged to the 256 MiB for unread responses until they are encoded.
- Each connection has a second account, of 640 MiB for the host, for itself and what it has sent:
  TLS from the first byte of the handshake, hyper's buffers, and each request until its response
  begins. For HTTP/2, `crates/server/host/src/listener/meter.rs` follows the frames, since no request
  shows an unfinished header block, unread data or trailers. Past the limit, the token that holds the
  most loses its worst connection, so a flood does not cost others theirs.
- A call outlives its connection, so calls have limits of their own, in bytes: for each token, for
  all tenants, and for the operator. A call in HTTP/2 may have 100 headers, as in HTTP/1.
- An owner takes 1,024 clients' calls for each machine and priority from its peers, and 6,144 in all,
  with a reserve for machines that have few.
- Reading found three ways for a few bytes to keep the whole buffer that they were read into: a body
  that trickles in, a short piece of a response, and a path in HPACK's table. The first two are now
  copied, and the third is charged.

The charges are estimates, and will need another look when hyper changes. The kernel's socket buffers
are not counted. WebSockets, and what a response holds while it waits for its guest, are bounded by
the 16,384 requests in flight and not by these accounts.

## Tests

In `hoarding`, with what the unfixed binary said:

- `strangers_whose_streams_wait_for_ever_are_cut_off_before_they_fill_a_hosts_memory`, over TLS: "80
  connections took 1041 MiB".
- `a_tokens_calls_are_limited_in_number_and_in_headers_and_other_tokens_are_served`: all waited 9 s.
- `calls_that_wait_for_some_machines_leave_their_owner_permits_for_the_rest`: the calls kept their
  permits until their deadline.

Each of these failed with its part of the fix taken out:
`heads_with_no_body_are_charged_for_exactly_as_long_as_they_are_unread`,
`what_no_request_shows_is_charged_until_its_stream_ends`,
`paths_in_hpacks_table_are_charged_for_their_buffers_only_if_they_are_spread_out`,
`the_token_that_holds_the_most_is_cut_though_another_has_the_largest_connection` and
`a_body_that_trickles_in_keeps_none_of_the_buffers_that_it_came_in`.

The four reproductions on real processes, which had each passed 768 or 1,024 MiB, grew the host by
349 (unread heads), 190 (shut window), 262 (a guest's heads) and 87 MiB (waiting calls).

## Cost

A machine token gets 503 past about 1,000 small calls at once on one host, and so does anyone past
1,024 forwarded calls for one machine. With some 16,000 requests waiting on a connection each, or
13,000 over TLS, a host cuts connections where it would have refused requests a little later. Pieces
of responses under 64 KiB, and heads in HTTP/2, are copied once more. No format changes.
