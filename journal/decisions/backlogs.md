# A backlog must drain

## The problem

On [16 hosts](../runs/linux-fleet.md), a popular Linux machine never caught up after its failover. One machine shows the same:

```sh
ROOST_MINIMAL=true scripts/bench-wakes --machines 1 --bare 0 --seconds 15 --phases backlog
```

On `cd3028fc`, a server that could answer 58 requests a second answered 22 when it was offered twice that.
We read two causes into that. Up to 128 held requests each opened a connection, for which the server started a thread. And requests
waited in order until their deadlines, so each reached the front just as its time ran out.

## Two changes at the guest

A connection that comes free now goes to a request that is still waiting for one. And a request is refused as soon as the pace of its queue shows
that its turn would come too late. A 503 `overloaded` has a `Retry-After` of 1 or 2 s, at random. That jitter was not measured by itself.
The early refusals have since been [taken out](adaptive-concurrency.md), because the forecast refused requests that had time.

A cell lists its runs. The guest was emulated, on 4 cores of a very busy computer, and could answer 51 to 83 requests a second. The first run of the first
row is a release of `cd3028fc`, and the rest are development builds. Waits include 3 s of being held. No answer was wrong.

| | p99 at 40% of capacity, s | at 70% | Answers at 200%, % of capacity | Unserved then | 502s | Refusals, p50 |
| --- | --- | --- | --- | --- | --- | --- |
| Neither | 8.3, 7.0 | 8.8, 8.8 | 38, 35 | 1,045, 1,350 | 93, 91 | 9 s |
| Connections passed on | 4.5 | 6.5 | 79 | 168 | 69 | 9 s |
| Early refusals | 6.4, 6.5 | 6.9, 7.3 | 73, 98 | 199, 4 | 0 | 23, 12 ms |
| **Both** | 5.5, 4.8, 4.6 | 6.4, 8.2, 6.8 | 124, 61, 94 | 0, 518, 27 | 0 | 252, 9, 17 ms |

The capacity drifted with the computer's other work, hence 124%. A refusal's p99 is still 5 to 7 s, when a queue slows down after a request has joined it.

Three more runs, two with both changes and one with only the first, had a p99 of 6.3 to 12.2 s at 70%, and then ended when the host closed a connection.
Two of them shared their cores with another fleet. The client then had a thread for each request, and we guess that one took over 10 s to send its head.
That was not proven. It has not happened since the client has had one thread.

We did not build a lower or adaptive limit on a guest's concurrent requests. A host cannot tell a long poll from a request that waits for CPU,
and the guest's CPU time does not help while it also runs a build. [That was wrong](adaptive-concurrency.md), and hosts now have one.

## The weights of Linux in the simulator

With `Setup::has_linux_guests`, a guest has one processor and a server with a short listen queue, and costs what
[48 real ones did](../runs/linux-wakes.md): see `testing/sim/src/costs.rs`. The split of a cycle's CPU, and the 40 ms for a connection in a burst, are estimates.
A cold wake's 146 MiB are charged to the limiter, the bucket's servers and the cores, but are not really read. Random seeds do not use these weights.

```sh
cargo run --release -p roost-sim --example faults_at_peak -- linux-lost linux-popular-lost linux-busy-lost linux-busy-third-lost
```

A guest at 83% of its capacity, whose requests are held for 7 s, had a p99 of 25.7 s with neither change, and 5 went unserved. With early refusals alone
that was 28.6 s and 9, with connections passed on 16.4 s and none, and with both 15.8 s and none.

## Other machines' wakes

The simulator then showed a second collapse. Rescued machines took every permit of the queue of wakes, so survivors counted as overloaded and refused their own.
Rescued Linux machines now start in turns while others are waking. These are six simulated hosts of 4 cores, with seed 0. A cell has the p99 of
the lost machines and of the others' wakes, which is about 40 ms when calm, and 108 in the last row.

| Lost, and cores busy before | No turns | Two at once | One at once |
| --- | --- | --- | --- |
| One host, 11% | 3.3 s, 60 ms | 3.4 s, 40 ms | 3.3 s, 69 ms |
| One host, 31% | 12.4 s, 1.5 s | 7.4 s, 304 ms | 6.1 s, 212 ms |
| Two hosts, 31% | 27 unserved, 11 s | 12.9 s, 722 ms | 12.5 s, 224 ms |
| One host, 51% | 75 unserved, 15.4 s | 22.2 s, 3.1 s | 19.3 s, 714 ms |

So a host starts one for every four cores. It starts two at least, since a real bucket is slower than this one, and a single turn would leave cores idle.
The target of 1.5 times the usual wait is still missed under load. A lower CPU priority for rescued guests is untried.

## The trial `stampede`

It has probes, which those turns do not touch. We tried a least gap between the takeovers on each survivor: three runs each of a release build, on 8 cores of a
computer whose other 24 ran similar experiments. A cell has the others' p99 during the stampede over that before, where 2 is allowed.

| Gap | 0 | 8 ms | 16 ms | 24 ms | 32 ms |
| --- | --- | --- | --- | --- | --- |
| | 5.1, 3.9, 1.0 | 1.7, 1.9, 1.9 | 11.8, 1.7, 0.8 | 4.7, 2.0, 3.7 | 2.1, 5.0, 2.2 |

In the third run of the first three columns, the p99 before was twice the usual. Any gap removes the burst at the lease's end. But a longer one leaves more requests to be refused
at 9 s, and their retries come together a second later. The margin at 8 ms is thin, so the trial is not in CI.

Hosts now keep [a gap that gives way to deadlines](stampede.md#a-pace-with-deadlines). All these variants were chosen by temporary switches, which are in `7c461fee`.
