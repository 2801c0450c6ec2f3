# Which requests share a connection to a guest

## The problem

A host kept a pool of connections to each port, and gave any of them to any client. That is right for a careful server.
With Python's stock one, [a stranger read another client's password](../bugs/S650-answer-goes-to-another-client.md).

## The options

| Option | Why not, or what it costs |
| --- | --- |
| Share, but close after a body or an error | It mends the cases that were found. A server that writes too much, or too late, or closes after a 200, still reaches the next client. |
| A new connection for every request | It is the simplest. Every request then pays for a handshake, and often a thread, in the guest. |
| **A connection is private to one client's connection** | The server sees what it would see with no Roost between. A client that keeps its connection saves the handshake. |

We also close after a body or an error, because a balancer that hosts have not been told of brings many clients on one connection.
A trusted proxy's requests never share.

The owner has to know the client's connection, and the message that forwards a request has a fixed encoding. A new version would have
needed a new format. So the request's id carries it: ids count up from a random number on each connection, and their first 48 bits name it.
An older host's ids are all random, so its requests get a connection each.

Probes, agents and gRPC still share. The first two are Roost's own servers, and HTTP/2 frames every byte.

## Servers with few threads

Nothing tells a host whether a server has accepted a connection. To close all older ones whenever a new one opens would end keep-alive
for any server with two clients. So they give way only while the new one has had no answer: idle ones every 50 ms, and after 500 ms all of them.
A long poll on a new connection therefore costs the other clients a few handshakes.

## The cost

A request with a body, and a client's first, open a connection. [A backlog](backlogs.md) is worked off over kept connections only for
one client's GETs. The simulator's Linux guests still share all their connections, as if they had one client.

[Timed beside `4f9b157d`](../runs/cost-of-private-connections.md), a request to an awake emulated guest took about a quarter longer, and its server
answered about half as many a second. Wakes did not change in those runs. [A later build with more machines](../runs/cost-of-reasons-to-run.md) was slower.

## A connection that is opened ahead

A busy port now has a spare connection that nobody has used (`crates/vm/qemu/src/net/spare.rs`). POSTs to an emulated Python server, 100 ms apart, took 33.3 and 26.9 ms at p50 without it,
and 21.9 and 24.3 ms with it. Those were 200 requests each, in turn, on a very busy computer, and the build with the spare had an unoptimised host.

To trust every server with a spare was simpler. But a POST that crosses a server's close of an idle connection can only get 502, and a server with one thread would keep clients inside the guest
waiting. So a port first passes a trial that risks no request.

The trial itself ended [a server on a bare socket](../bugs/P2200-empty-connection-ends-a-bare-server.md). So only a server whose answers allow keep-alive and have a `Date` is tried.

A spare is not kept through a pause, and the agent has none. It would have to be opened just before the capture, since servers drop idle connections. A prototype saved a hot wake 2.5 ms that way.
