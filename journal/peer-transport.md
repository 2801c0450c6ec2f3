# How hosts talk to each other

## The problem

Nearly every request enters at a host that does not own its machine: 399 in 400 at full size. So the
hop between hosts is on the path of nearly every wake. It must be authenticated and encrypted, and
yet cost about what a plain proxy hop does. A host has up to 400 peers, and 150 MB and 1% of a core to
live in. And when a hop fails, the sender must know whether the request can have had an effect,
because a POST may reach its guest only once.

## HTTP/1.1 or HTTP/2

`cargo bench -p roost-wire` runs both over the fleet's TLS, with a 200-byte request and a 120-byte
answer. Both ends share one thread, so the time is CPU. Three runs each, on a shared 32-core machine:

| | pooled HTTP/1.1 | one HTTP/2 connection |
| --- | --- | --- |
| one exchange at a time | 11.3 to 11.5 µs | 23.8 to 23.9 µs |
| 32 at a time | 10.3 to 10.4 µs | 10.8 to 11.0 µs |
| memory, both ends of one connection | 52 KiB | 66 KiB |

At the reference load a host sends each peer one request in five seconds, so "one at a time" is the
case that counts. HTTP/1.1 takes half the CPU there. It has three more things for it. A WebSocket is an
ordinary upgrade. A slow download or a lost packet holds up nobody else. And giving up on a request
is closing its socket.

Its price is a connection for each request in flight. Making one first took 2 ms of CPU, both ends and
deriving the keys included. We had assumed that rustls would agree on X25519, and a profile showed P-384.
With X25519 alone it is 0.49 ms. That and three round trips is still too much for a warm wake, so:

- Connections are opened ahead of need: four to each peer in a small fleet, one in a large one.
- A request that finds none idle takes the first that is made *or comes free*. At most 16 are being made
  at once, so a herd mostly shares.
- `roost_peer_connection_waits_total` counts the requests that had to wait.

QUIC and a framing of our own were not tried.

## Never delivered, or unanswered

A request is *never delivered* if no connection could be made, if a kept one was found closed before
a byte was written, or if the receiver says that it arrived too late. It may then go elsewhere. All
else is *unanswered*. These keep the second kind rare:

- Only the host that opened a connection closes it when idle. So a close never crosses a request.
- One unanswered request closes all idle connections to that peer. The next request then fails while
  connecting, within 500 ms, and is still free to go round by a third host.
- A request that TCP has not had acknowledged in 2 s ends its connection (`TCP_USER_TIMEOUT`). Left alone,
  TCP backs off for minutes. Linux applies the same limit when the reader merely has no room, which
  would cut slow uploads, so streams and WebSockets get 60 s.
- A guest may take an hour over an answer, so a forwarded request has no time limit. From a second
  before its deadline, the peer must instead answer a ping every few seconds. TCP keepalives that short
  would cost packets on every idle connection.

A failure must also be fresh. At first one timed-out connection attempt failed everyone who was
waiting, and everyone who came in the next second. Then a trial revoked a healthy host at the moment when
an even split healed: a roll call had missed that host just before, and found its majority just after. Now
a call fails only for an attempt begun after it was made, and a host is called once more before it is
revoked. Only forwards, which can go round, still fail at once.

A body of up to 128 KiB is kept, so that it can be sent again. A larger one is held back with
`Expect: 100-continue` until the owner has admitted the request and begins to read. In the first build
every body took that slower way, because a wrapper hid its length. Every answer was right, so only a test
of slow clients showed it.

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

## What it costs

All on a shared 32-core machine that was busy with other work, so trust the ratios more than the times.

A GET to a running machine through two hosts, beside two nginx hops without TLS, by `wrk` (as
`scripts/against-nginx` does, but with nginx's backend on a Unix socket, like a guest). Each figure is a run:

| `--threads` | p50 alone, over nginx's | requests per CPU second, over nginx's |
| --- | --- | --- |
| 1 | 2.33, 1.33, 1.27 | 0.47, 0.56, 0.55 |
| 2 | 1.33, 1.46, 2.06, 1.43, 1.30 | 0.36, 0.35, 0.40, 0.31, 0.34 |
| 4 | 1.17 | 0.27 |

The targets are 1.25 and 0.8. The first is narrowly missed, and the second by far. With one thread the
profile is flat: 45% kernel, 39% Roost and its libraries with no function above about 1%, 14% libc. The cipher
is under 1%. Preloading mimalloc made no difference that showed above the noise. Each further thread costs
CPU, we think because tokio wakes an idle worker whenever a task wakes itself, as hyper's often do.

The default is still 2, because a wake computes for a millisecond or more, and on one thread everything
else waits behind it. With 4 hosts at 750 requests a second each, the median wake was 4.5 and 4.5 ms on one
thread, 6.3 and 3.1 ms on two, and 3.6 and 4.0 ms on four. Other programs had 6 to 26 cores meanwhile, so that
needs measuring again on a quiet machine. Use `--threads 1` when many hosts share a few cores.

In an idle fleet of 100, with 396 connections each, a host took 0.37% of a core and 26 MB in all. A herd
of 3,000 POSTs for one sleeping machine, through another host, was served in 0.22 s on three HTTP/2
connections and made 274 new connections between the two.
