# W1250. Through a port that SSH forwards, a reset looks like the end of the data

**State:** limit

**Found by:** the table of cuts, `linux::cuts`.

## How it shows

A server in the guest sends half of its data and resets its connection. A client that came through `ssh -L` reads that half, and then an orderly end.

## Why no fix is possible

SSH has no message that resets one channel. A server can send only its end or its close, and OpenSSH's client closes its own socket in good order after either.
To drop the whole connection does not help: the table's suspends do that, and the client's sockets still end in good order. Only the exit of `ssh` tells of it.
In the other direction, OpenSSH sends a reset of its socket as an ordinary end.

To withhold the end would only leave the client waiting for ever. The loss is in OpenSSH's client, and its own server does the same.

## What holds

The bytes that arrive are right and in order, and the client is told that no more will come. `roost proxy` passes every reset on. If the SSH connection itself
breaks, the guest's program gets a reset and `ssh` fails. `linux::cuts::both_ends_of_every_stream_have_all_or_an_error_after_a_reset_in_the_guest` and
the tests beside it check that for every kind of stream.
