# W1250. Through a port that SSH forwards, a reset looks like the end of the data

**State:** assumed

**Found by:** the table of cuts, `linux::cuts`.

## How it shows

A server in the guest sends half of its data and resets its connection. A client that came through `ssh -L` reads that half, and then an orderly end.

## Why no fix is possible

SSH has no message that resets one channel. A server can send only its end or its close, and OpenSSH's client closes its own socket in good order after either.
To drop the whole connection does not help: the table's suspends do that, and the client's sockets still end in good order. Only the exit of `ssh` tells of it.
In the other direction, OpenSSH sends a reset of its socket as an ordinary end.

## Known issue

Through a port that OpenSSH forwards, a reset by either program looks like the end of the data to the other. If the SSH connection itself breaks, the guest's program gets a reset,
but on your side only the exit of `ssh` shows it. `roost proxy` passes every reset on. `testing/blackbox/known-bugs/run W1250` shows it.
