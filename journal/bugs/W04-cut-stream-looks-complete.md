# W4. A stream that was cut looked complete

**State:** limit

**Found by:** the directed faults that were aimed at `8c13f9e`.

**Attacked:** yes

## How it showed

- A guest's outbound upload lost its tail and ended cleanly, if the server had shut its sending half and
  read late, or at a suspend or a move.
- After a refused suspend, a download could end early and cleanly.
- A client of HTTP/1.0 that had shut down its sending half got half an answer and an orderly close. Any
  such client got no answer that took over 2 s, and over TLS none at all.

## Cause

An orderly close was what happened by default, and only some failures turned it into a reset. smoltcp
drops unread bytes when TIME-WAIT ends. That the host had hung up on a guest was kept for the whole network,
and forgotten at a resume. A client whose input had ended was taken for gone after 2 s.

## Fix

A connection ends cleanly only if its data ended.

- The far end of an outbound connection, and a client of HTTP/1.0 whose answer has no length, are reset by
  any close until the data has ended. That holds if the host is killed, too.
- At a hang-up and in TIME-WAIT, what is left to read of each connection is set aside, with whether the
  guest had ended it. Nothing that the guest sends after a hang-up counts.
- A download into a guest is kept until the guest has taken its end, where it was reset after 10 s.
- A client that has shut down its sending half is kept for as long as it is owed an answer in HTTP/1
  (`crates/server/listener/src/half_close/mod.rs`). In TCP it differs from one that has gone only when it
  is sent something. So one that may have given up is sent the first byte of its answer early, which is
  always `H`, and one that has gone resets the connection.

The last three sections are about a client that does so after an answer of no stated length has begun, and say what is left.

## Tests

In `crates/vm/qemu`: `what_a_guest_sent_before_it_closed_can_be_read_however_late`,
`an_end_that_follows_a_hang_up_is_no_orderly_end_though_the_guest_runs_on`,
`a_server_sees_an_orderly_end_only_if_the_guest_ended_its_data` and
`a_download_is_not_let_go_while_the_guest_has_yet_to_take_its_end`.

On real processes: `odd_clients::a_client_that_has_shut_down_its_sending_half_waits_for_a_slow_answer`,
`odd_clients::an_answer_in_http_1_0_that_is_cut_short_ends_in_a_reset` and
`https::a_client_of_http_1_0_is_answered_after_it_has_shut_down_its_sending_half`.
`odd_clients::a_request_that_is_never_answered_ends_soon_after_its_client_gives_up` guards against the fix's
own danger.

## Cost

A request whose client has closed its connection was dropped after 2 s. It now goes on for 4 s, or for 22 s
if the close came within 250 ms of the request, unless it is answered first. If its answer has begun and is
quiet, only TCP's keepalive finds the client gone, after a minute or so. A connection's unread end takes up
to 128 KiB more.

## A quiet outbound connection outlived `outbound`

**Found by:** a tester of the fix for W4

Turning `outbound` off is promised to end a machine's connections. One on which neither side spoke was still open
over two minutes later, though no byte could have passed. The setting was looked at only when there were bytes to
carry. It is now also looked at every second, which costs a timer for each connection.
`a_server_sees_an_orderly_end_only_if_the_guest_ended_its_data` has the case.

## A late half-close cut a stream

**Found by:** reading, when the first fix was made

A client that shut down its sending half only after an answer of no stated length had begun was taken to have hung up, and its answer was visibly
broken off. A quiet stream seemed to have no byte to send ahead.

A client of HTTP/1.0 is now kept until the next write or TCP's keepalive finds it gone. The cost is that a quiet stream which such a client has left keeps its machine
awake for a minute or so. The test is `a_client_of_http_1_0_that_shuts_down_during_a_quiet_stream_gets_the_rest`, in `roost-listener`.

A client of HTTP/1.1 was sent a zero at once, since a chunk's size may begin with one, and a client that has gone answers with a reset. That has been undone.

## A correction: the zero made a cut stream look complete behind a proxy

**Found by:** a tester of the fix for W4

Python's `http.client` takes a zero and then an orderly close for the last chunk. The host therefore ended such a connection with a reset, but a TCP proxy turned that into an
orderly close. When the guest's server died after the zero, the client returned half an answer as whole.

That is worse than a stream that is visibly broken off, so the zero is no longer sent. No other probe was found that is safe:

- Only a zero can begin both a chunk and the last chunk.
- To spoil the zero with another digit when the stream breaks does not help if the host crashes.
- To hold back the line end of each chunk would delay every event of a stream for clients that wait for it, as `urllib3` does.
- With no probe, every abandoned stream would keep its guest at work, and its machine awake, for a minute. `odd_clients::a_quiet_stream_ends_soon_after_its_client_hangs_up` forbids that.

The tests are `a_stream_that_breaks_after_a_half_close_has_nothing_like_a_last_chunk`, in `roost-listener`, and
`odd_clients::a_stream_that_is_cut_short_at_a_half_close_has_nothing_like_a_last_chunk`.

What is left, which is also the cost: a stream in HTTP/1.1 ends at a late half-close, visibly.
So does the stream of a command's output in either version, and the command runs on. That is how E2B's SDKs disconnect.

## Two more probes, which were tried and dropped

**A one in place of the zero.** The host sends `1` after 2 s of silence, and makes the next byte of the body a chunk of its own. No client takes that for a last chunk.
This was built, and run in the virtual-time test of a quiet stream, but not on real processes:

| After the half-close, the guest | The client gets | Outcome |
| --- | --- | --- |
| sends `rest` and ends | `1`, `r`, `3`, `est` and the last chunk | whole, which it is not today |
| ends with no more data | `1` | visibly broken off, as today |
| dies | `1` | visibly broken off, as it should be |

So it mends only a stream that has more to say, since the one promises a byte. It was dropped because every client that simply closes a quiet stream would pay for that: its guest
would go on for up to 4 s, where it is now told at once. It is no use for a command's output either. An SDK that has disconnected answers the probe with a reset, which is how the host
knows a client that had not read everything, so each such SDK would get its last 2 s again.

**TCP's urgent byte.** It is not part of the stream, so it promises nothing. In a trial with plain sockets on Linux, a client that had only shut down never saw it, and one that
had gone answered with a reset. But a TCP proxy swallowed it, and a client that had gone then looked like one that waits. Behind a proxy, an abandoned quiet stream would keep its machine awake
for as long as the proxy kept the connection.

Between two chunks, the next byte is either a zero, which some clients take for the end, or another digit, which promises data that may never come. So no byte of the stream is safe
in every case, and a proxy need pass on nothing else. A late half-close in a quiet stream therefore cannot be fixed in full without keeping abandoned streams open.

## A fix that is left

An urgent byte could test the connection, which is a trade-off: it works without a proxy, and behind one it only keeps a machine awake.

## Why the rest is a limit

A client of HTTP/1.1 that shuts down its sending half after an answer of no stated length has begun is taken to have
hung up. So is any client of a command's output. A close and a half-close send the same FIN, and a quiet stream has no harmless byte to test it with.
To wait instead would keep the machine of every client that has gone awake. The break is visible, so nothing is lost that was confirmed, and no answer is wrong.

## What holds

The answer is visibly broken off, and never looks complete: `a_stream_in_chunks_is_visibly_broken_off_when_its_client_shuts_down` and
`a_stream_that_breaks_after_a_half_close_has_nothing_like_a_last_chunk`.
