# W56. An SDK that disconnected over a long round trip skipped output that had not reached its computer

**State:** partly fixed

**Found by:** a tester of the fix for P17

## How it showed

A command wrote a line every 150 ms, over a round trip of 200 ms. Python's SDK disconnected at line 10, and attached again. Line 11 never came.

## Cause

A host took a client for lost only if its connection had been reset. But the client's FIN arrives before the reset that the late line provokes, and
in HTTP/2 there is no reset at all. So no doubt was sent, and the agent believed the orderly close.

## Fix

The packet with which a client leaves acknowledges all that its computer has. The host now notes how far into the connection the stream's last piece must end, at least.
If less has been acknowledged when the client leaves, that client is lost, and the agent is sent a doubt (`crates/server/host/src/connection/watched_client.rs`).

The mark is the stream's own, so other streams on the same connection cause no doubt. A client that leaves with nothing on its way still gets nothing again.

## Tests

`a_client_is_lost_if_its_own_output_is_on_its_way_and_not_if_another_streams_is`, in `roost-host`.

## Cost

A client that disconnects while output or a keepalive is on its way gets again what was sent in the last 2 s. Each piece of a command's output costs one more system call.

Over a round trip of 200 ms, with and without TLS, and with another command writing all the while, Python's SDK lost no line in 12 disconnects. In the six from a command
that had fallen quiet it got none again. In the six with a line on its way it got the ten lines of the last 1.5 s again.

## What is left

Output that has left the agent, and has not yet been taken up by the host that the client talks to when that sees the client leave, is still taken for received.
That window is a round trip inside the fleet, and no longer the client's. `known_bug_output_that_is_between_two_hosts_when_its_client_leaves_is_in_doubt`, in `roost-peer`, shows it.

The mark is also only a lower bound. In HTTP/2, other streams' bytes can overtake a piece and hide it, if the client leaves within the 0.75 s before that piece is doubted.
This has no test.

The agent cannot simply doubt all that is unconfirmed at a close: confirmations lag by 50 ms or more, so every program that disconnects as soon as it has read a line would get that
line again. A full fix needs a last, exact count of bytes from the client's host, through any relay, to the agent. That changes the peer protocol and the agent's, and has not been tried.
