# Charging simulated hosts for CPU

## The problem

The worst failures of [the runs on 400 hosts](../runs/running-400-hosts.md) were collapses. A fault made work, the work made hosts
late, and late hosts were taken for dead. [The simulator](simulator.md) had passed 400,000 seeds without showing one, and it could not have:
its work took no time, its bucket never ran short, and a connection cost nothing. So each fix was tried on 58 computers, or not at all.

```sh
cargo run --release -p roost-sim --example faults_at_peak                          # every row, on 100 hosts
cargo run --release -p roost-sim --example faults_at_peak -- even-split --hosts 40 --timeline
```

## What is modelled

A simulation may now have `Hardware`. One seed in five does, and may then have a computer starved by 8 to 1,000 spinning threads.

- **A computer** gives a free core to the waiting thread that has run least, for up to 3 ms.
- **A host** has the threads of a real one: two for requests, one for commits and one for liveness. Each group polls its ready tasks in order, so a timer
  waits behind all that was ready before it. A guest is a thread too. The liveness thread gets no priority, as for a host that may not raise it.
- **Connections** are kept as `roost-peer` keeps them: a ping after silence, a new dial, a handshake that can time out, and dials ahead of need.
- **The bucket** is a few servers with a queue each, and one more for the leases. A frozen bucket keeps its queues, and serves them when it thaws.
- **The load** is the reference load. Clients retry after 0.5 s, for 30 s, at random hosts, and have as many sockets as the real generators.

| option | why not |
| --- | --- |
| Charge each poll the time that it really took | It needs no calibration, but a seed would not replay, and HTTP, TLS and guests would be free. |
| Slow every task of a busy host by one factor | It cannot tell a thread of its own from a place in a queue, which is the point of the new design. |
| Give every seed a computer | The order of tasks would no longer be random, which is how seeds find races. |
| **Fixed costs, a queue for each runtime, fair cores** | |

We built only the last.

## The costs

They are in `testing/sim/src/costs.rs`. `scripts/cpu-costs` measured these on two real hosts, once, on a shared 32-core machine that was very busy:

| CPU of the hosts, µs | one at a time | 64 at a time |
| --- | --- | --- |
| a refusal | 120 | 16 |
| a request at its owner | 188 | 29 |
| a request through two hosts | 302 | 45 |

So most of what a request costs at the reference load is the waking of threads, and a busy host is cheaper for each request.

| cost | µs | from |
| --- | --- | --- |
| ingress; delivery; each end of a peer's call | 14; 9; 6 | the differences in the right column, less the polls |
| waking a thread | 70 | the left column less the right, over 1, 2 and 4 wakings: 104, 80 and 64 |
| a poll, which is all that a held request costs | 2 | **an estimate** |
| a wake; a capture; the guest's life; its request | 2,500; 1,000; 1,700; 90 | `roost-test bench --hosts 4 --machines 900 --load 2`: 7.49 ms for hosts and 2.60 for guests, less the requests. The split follows [the profile](warm-wakes.md#the-profile) |
| a handshake, each end; a dial | 245; 50 | [peer-transport.md](peer-transport.md); **an estimate** |
| gossip, each end | 10, and 0.16 a byte | **an estimate**; [a row for every request](../runs/scale.md#a-row-for-every-request) took 0.12 cores for 377 kB/s |
| a bucket call at the host | 100, and 5 a kB | **an estimate**; the profile's 560 for a commit and its upload |
| a bucket call at a server | 33, and 10 a kB | 30,000 small calls or 100 MB a second, as on 400 hosts |

Simulated guests have a dozen pages. So at the bucket a commit counts as 110 kB, as on 400 hosts, and a cold wake as 1 MiB.

No cost was changed to make a fault come out worse. A calm simulated host takes 0.09 cores with its guests, where the benchmark
above took 0.076. It sends 6 kB/s of gossip in a fleet of 100, where a real one sent 7.2, and the fleet makes 1,400 bucket calls a second, where a real one made 1,000.
