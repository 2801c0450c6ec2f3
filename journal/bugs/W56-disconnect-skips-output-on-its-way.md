# W56. An SDK that disconnected over a long round trip skipped output that had not reached its computer

**State:** fixed

**Found by:** a tester of the fix for P17

**Attacked:** yes

## How it showed

A command wrote a line every 150 ms, over a round trip of 200 ms. Python's SDK disconnected at line 10, and attached again. Line 11 never came.

## Cause

A host took a client for lost only if its connection had been reset. But the client's FIN arrives before the reset that the late line provokes, and
in HTTP/2 there is no reset at all. So no doubt was sent, and the agent believed the orderly close.

## Fix

The packet with which a client leaves acknowledges all that its computer has. The host now notes how far into the connection the stream's last piece must end, at least.
If less has been acknowledged when the client leaves, that client is lost, and the agent is sent a doubt (`crates/server/listener/src/connection/guessing/watched_client.rs`).

The mark is the stream's own, so other streams on the same connection cause no doubt. A client that leaves with nothing on its way still gets nothing again.

## Tests

`a_client_is_lost_if_its_own_output_is_on_its_way_and_not_if_another_streams_is`, in `roost-listener`.

## Cost

A client that disconnects while output or a keepalive is on its way gets again what was sent in the last 2 s. Each piece of a command's output costs one more system call.

Over a round trip of 200 ms, with and without TLS, and with another command writing all the while, Python's SDK lost no line in 12 disconnects. In the six from a command
that had fallen quiet it got none again. In the six with a line on its way it got the ten lines of the last 1.5 s again.

## Output that was between the guest and the client's host was still skipped

**Found by:** reading, when the first fix was made

With a round trip of 60 ms between two hosts, Python's SDK disconnected from a command that wrote a line every 20 ms. It lost two lines in 5 tries of 6.

Each hop knew only whether the next had been lost, and not whether that had passed on all that it was sent. It is not enough for a hop to doubt what it has taken and not handed on, since
most of that output is on the wire. Nor can the agent doubt all that is unconfirmed at a close: confirmations lag by 50 ms or more, so every program that disconnects as soon as it has read a
line would get that line again. So each hop now gives the one before it a last, exact count, in messages that already existed:

- A host whose client has left gives credit for every piece that it has passed on, and then a credit of 0 to say that this was all. If the sender's window is not whole again then,
  the recipient counts as lost (`crates/server/peer/src/exchange.rs`). A relay does both.
- The owner sends the agent a last confirmation before it closes, and no longer counts a piece that was still waiting for its lease. It announces this by the value 2 in `roost-confirms`.
  The agent then takes a close with something unconfirmed for a reset. The guest's network already reset a connection that was closed with bytes unread, so this covers only
  what the owner had read and not passed on, and what crossed its close.

No encoding has changed. An earlier host never sends a credit of 0 or that value, so nothing is concluded from its silence, and an earlier agent does not look at the value.

## In HTTP/2, other streams could hide output that had not arrived

**Found by:** reading, when the first fix was made

The mark was only a lower bound, taken when hyper was given a piece. Other streams' bytes could overtake the piece and carry the acknowledgements past the mark.

The mark is now taken at the flush that follows hyper's reading of the piece's last byte. A piece that hyper has not read, or has dropped with its stream, has no mark, and its client is lost.

## Tests of these two

Each failed without its part of the fix.

- `output_that_is_between_two_hosts_when_its_client_leaves_is_in_doubt_and_no_other`, in `roost-peer`, which was the expected failure
- `a_close_leaves_in_doubt_what_is_unconfirmed_unless_the_host_is_an_older_one`, in `roost-agent`
- `an_agent_is_told_at_last_how_much_a_client_has_that_has_left`, in `roost-listener`
- `a_client_is_lost_if_it_has_only_what_has_overtaken_its_output` and `a_piece_is_flushed_before_more_is_put_behind_it`, in `roost-listener`

No test covers the piece that waits for the lease, and the overtaking was not reproduced on real processes.

On real processes, a client of HTTP/2 left at line 10 and attached again, through a host 60 ms from the owner. Half of the tries had a line every 20 ms, and half one every 2 ms.

| Hosts, and image | Tries | Lost lines | Got lines again |
| --- | --- | --- | --- |
| Before, with and without TLS | 24 | 14 | 10 |
| After, with and without TLS | 24 | 0 | 23 |
| New hosts, old image | 12 | 0 | 12 |
| One old host and one new, either way round | 24 | 19 | 5 |

Python's SDK lost no line in 6 tries. No client that left a quiet command got anything again in any of these fleets, even with another stream of its connection at full speed.

## Their cost

A client that disconnects from a steady command gets the last 2 s again more often, and through a distant host nearly always. Every host on the way must have been upgraded.

The mark can lie beyond the piece by the other streams' frames in the same write. A client that leaves before those have arrived gets the last 2 s again needlessly. That was not seen.

## Output that crossed the reset of its stream

In HTTP/2 the connection outlives the stream. A piece that reaches the client's computer just after the client has reset its stream is thrown away there, and still acknowledged. If that
acknowledgement comes before the host has acted on the reset, the piece is taken for received. The window is the host's own delay, and no round trip.
A test showed it, and no try above met it.

The kernel does not say how much the packet with the reset had acknowledged, so TCP cannot settle this.

## A PING behind each piece

A client's answer to a PING and its reset of a stream come in the order in which it sent them. So each piece now has a PING behind it, and a client whose reset comes first is lost.

The fear was that SDKs answer too late, and would get again the line that they had just read. Against a mock server, Python's two SDKs and JavaScript's answered first in all 600 tries.
That needs the PING in the same write as the piece. Our first build wrote it apart, and then 30 of 40 SDKs that left a quiet command got its line again.

These are real hosts with TLS, through the owner and through another host. The crossing client was a script that sent its reset ahead of its answer.

| Client | Right before | Right after |
| --- | --- | --- |
| Its reset crosses a line | 0 of 20 | 20 of 20 |
| Python's or JavaScript's SDK leaves as soon as it has a line | 40 of 40 | 40 of 40 |
| JavaScript's SDK blocks for 10 s during 3,000 lines | 2 of 2 | 2 of 2 |

The test is `output_that_crosses_the_reset_of_its_stream_is_in_doubt_and_no_other`, in `roost-listener`.

It costs 17 bytes each way for each write of a command's output in HTTP/2, and a copy of that write. A client whose reset crosses a line gets its last 2 s again.
A connection gets no more PINGs while 256 are unanswered, and is then judged by TCP alone. Output that an SDK has received, and not given to its program, is
[W3](W03-attaching-skips-output.md).
