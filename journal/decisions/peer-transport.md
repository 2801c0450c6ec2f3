# How hosts talk to each other

## The problem

Nearly every request enters at a host that does not own its machine: 399 in 400 at full size. So the
hop between hosts is on the path of nearly every wake. It must be authenticated and encrypted, and
yet cost about what a plain proxy hop does. A host has up to 400 peers, and 150 MB and 1% of a core to
live in. And when a hop fails, the sender must know whether the request can have had an effect,
because a POST may reach its guest only once.

## Three ways to carry a request

The first version measured two, with a 200-byte request and a 120-byte answer over the fleet's TLS. Both
ends shared one thread, so the time is CPU. Three runs each, on a shared 32-core machine
(`cargo bench -p roost-peer`, at 56ce428):

| | pooled HTTP/1.1 | one HTTP/2 connection |
| --- | --- | --- |
| one exchange at a time | 11.3 to 11.5 µs | 23.8 to 23.9 µs |
| 32 at a time | 10.3 to 10.4 µs | 10.8 to 11.0 µs |
| memory, both ends of one connection | 52 KiB | 66 KiB |

At the reference load a host sends each peer one request in five seconds, so we took HTTP/1.1. Its price
is a connection for each request in flight, and a handshake is 0.49 ms of CPU and three round trips. (It was
2 ms until a profile showed that rustls had agreed on P-384, not on X25519.) We thought that a few
connections opened ahead would hide that. They did not:

- In a herd, every connection to a peer was held by a request that was waiting for its wake. Requests to
  running machines waited for handshakes, which ran on the threads that serve requests.
- After a host's death, some thousand held requests went on to cold wakes and did the same.
- A herd of 3,000 POSTs for one machine made 274 connections between two hosts.

So the third way, in 0a5d134, is **one connection to each peer, with frames of our own**. We call it a *line*.

- A frame is a length and postcard. A small request is one frame, and so is a small answer. The wire does
  not know that they hold HTTP.
- One task writes whatever frames have gathered. So under load many requests share a system call and a
  TLS record. When a line has eight exchanges or more, that task first lets other ready tasks run.
- A larger body is a flow of pieces, and its sender may be 256 KiB ahead of its reader. So the line's task
  never waits for a slow client. A WebSocket is two flows.
- A request's flow starts with no credit. The owner gives some when the guest has the head. Until then the
  body is untouched, and can still go to another host. A body of up to 128 KiB is kept, to be sent again.
- Giving up is a frame. The owner then drops its connection to the guest, as it did before.
- That frame can be held up with the rest. So once the deadline has passed, the owner passes on more of a body only within
  a second of having asked the sender, and been told, that it is still waiting. To cut every body off at the deadline
  would be simpler, but an upload could then take no more than 9 s.

[Hops](hops.md) and [overload](overload.md) have what it gained. What it costs:

- A lost packet holds up all that is under way to that one peer, and so does a bulk transfer, by up to a
  window for each flow.
- One flow carries at most a window in each round trip.
- A broken connection takes every exchange on it along.

QUIC would cure the first. It was not tried.

## Never delivered, or unanswered

A request is *never delivered* if no line could be had, if the line ended before the request was written,
or if the receiver says that it arrived too late. It may then go elsewhere. All else is *unanswered*, and
for a POST that is a 502. A pool keeps that rare by accident: it runs out of connections to a silent
peer, and new ones fail. A line would swallow any number of requests. So:

- **A peer that has been silent for 20 ms since it was asked something is sent only a ping.** Further
  requests wait until it is heard. Behind a slow guest, that costs a request one round trip.
- When the ping has been out for 100 ms, a new line is tried too, since TCP may be backing off. Whichever
  speaks first is used. If the attempt fails, those who waited were never delivered, and may go round by a
  third host. A line that has been replaced lasts until its own exchanges end.
- Only the host that made a line closes it when idle. So a close never crosses a request.
- What TCP has not had acknowledged in 2 s ends the line (`TCP_USER_TIMEOUT`). Left alone, TCP backs off for
  minutes. While a line carries a flow the limit is 60 s, so that WebSockets outlive a short partition.
- A guest may take an hour over an answer, so a forwarded request has no time limit. From a second
  before its deadline, the peer must instead show life every few seconds. All who wonder share one ping.
  The pool sent theirs one after another, and so the last of them were refused long after 10 s.

`a_silent_peer_is_sent_nothing_more_and_its_requests_end_together` holds the first and the last.

A failure must also be fresh. At first one timed-out connection attempt failed everyone who was
waiting, and everyone who came in the next second. Then a trial revoked a healthy host at the moment when
an even split healed: a roll call had missed that host just before, and found its majority just after. Now
a call fails only for an attempt begun after it was made, and a host is called once more before it is
revoked. Only forwards, which can go round, still fail at once.

`roost_peer_connection_waits_total` counts the requests that waited for a ping or a line.

## TLS without certificates

Each host derives the same Ed25519 key from the cluster key, and both ends show it as a raw public
key (RFC 7250). There is nothing to issue, and no date for a wall clock to get wrong. To rotate, restart
the hosts three times: with the new key in `ROOST_CLUSTER_KEY_ALSO`, with the two keys swapped, and
with the old one gone. Anyone who can connect sees the public key and can test guesses against it, so
the cluster key must be random and not a phrase.

## Datagrams without a clock

| replay protection by | what is wrong with it |
| --- | --- |
| a timestamp | needs wall clocks that agree |
| a counter and a window for each sender | a receiver that restarts has forgotten its windows |
| that, and the receiver's random session number in every datagram | one more round trip at first contact |

We took the third. A datagram that names the wrong session is answered with the right one, and sent
again, so gossip does not see a loss. Sealing adds about 58 bytes over IPv4.
