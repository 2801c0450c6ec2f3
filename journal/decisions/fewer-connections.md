# A connection to every peer, or fewer

## The problem

When a split of 400 hosts heals, 80,000 TLS connections have to be made again. We blamed those for the collapse that followed.

## The options

| option | |
| --- | --- |
| dial on demand, and close idle connections | Not built. At the peak a host calls each peer every 5 s, so hardly any would close. |
| QUIC | Not built. It has as many sessions and handshakes. |
| derive session keys from the cluster key, with no handshake | Not built. Whoever later learned that key could read all recorded traffic. |
| keep connections through a split | Not built. TCP backs off, so one that has unacknowledged bytes stays silent long after the healing. |
| relays over about 2√n neighbours | Built, as the only option that makes the connections fewer. |
| **a connection to every peer, made again at a limited rate** | Kept. |

The relays are `bba7315` with `ROOST_TRY_GRID=1`, which the next commit removed. The hosts stand in a square. Each keeps
connections to its row and its column, and reaches any other host through one of those.

## What was measured

Two fleets of 36 real hosts with 150 machines each ran side by side, once, with an even split of 20 s. The machine was shared and had a
load average of 210, so the waits are far too long, and only the two columns can be compared.

| | **every peer** | a grid of relays |
| --- | --- | --- |
| a host's descriptors | 229 | 171 |
| steady: a host's CPU, ms a second | 25.7 | 29.1 |
| steady: a warm wake's p50 and p99, ms | 8.1, 54 | 9.2, 58 |
| steady: a request that wakes nothing, the same | 4.7, 39 | 6.0, 45 |
| connections that a host made each second, in the 5 s after the healing | 1.9 | 5.6 |
| a warm wake's p99 in those 5 s, and in the next 10 | 2.7 s, 0.21 s | 6.7 s, 2.2 s |

In an earlier pair, run one after the other, the grid took 24.9 ms of CPU against 23.0, and made 3.1 connections a second against 3.4.
Its waits were then the shorter ones, but the load average had halved between the two.

The grid pays for a second hop on most requests, always. We had expected it to heal more cheaply, and it did not. It is laid out again
whenever the members change, so a host dials new neighbours at the split and again at the healing. Searches and calls between hosts
also still go directly. A grid by hashing would change less, and at 400 hosts it would save far more connections than at 36. Neither was tried.

## Why the handshakes were not the cause

A handshake is 0.49 ms of CPU for both ends together. So a healing costs each of 400 hosts about 0.1 s, which is what one or two
seconds of its steady load cost. The collapse more likely came from the requests that had been held and queued, and [those are now
refused](holding-or-refusing.md). The searches for missing peers are limited to 50 a second, which spreads those 200 dials over three seconds or more.
In the simulator, 100 hosts made their 5,000 connections in two seconds, and refused nothing after the first.
