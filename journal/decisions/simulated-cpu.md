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

## The old design

Each row is one seed, on 100 hosts with a quarter of the hardware of the real run: 8 computers of 8 cores, and 5 servers for data. Hosts have 100 machines,
but 450 for the wipe (`--machines-per-host 450 --aftermath-s 60`). The load is the same either way. `two-cores` is 48 hosts on 2 cores that are
two thirds busy, with 17 cut off for 22 s. A row takes one to eight minutes on a shared machine. To repeat them:

```sh
git checkout 91d08c2                                        # failure detection as in ebe6d54
git checkout 95244cd -- testing/sim/src testing/sim/examples
git checkout 00beb07 -- testing/sim/src/bucket.rs
cargo run --release -p roost-sim --example faults_at_peak -- --machines-per-host 100
```

- *Leases taken* and *memories lost* count only hosts that were running. The victims are those that were cut off, lost or starved.
- The refusals' p99 is of those sent once the fault is 5 s old. The waits are from its beginning to 15 s after its end, and then of the wakes after that.
- A calm fleet has a wake p99 of 8 ms, 15% of the CPU, 1,400 bucket calls a second and 6 kB/s of gossip. The last three columns are the worst second.

| fault | leases taken: victims', others'; resigned | memories lost | never served | refusals (502s) | refusal p99, slowest | p99: victims | other wakes | wakes after | CPU % | bucket calls/s | gossip kB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| freeze-5 | 0, 0; 0 | 0 | 0 | 0 (0) | -, - | - | 3.2 s | 8 ms | 44 | 7207 | 10 |
| freeze-10 | 0, 0; 0 | 0 | 0 | 1953 (1953) | -, 9.4 s | - | 8.4 s | 8 ms | 69 | 7802 | 11 |
| freeze-45 | 0, 0; 0 | 0 | 113872 | 98304 (1548) | 9.0 s, 9.0 s | - | never | 8 ms | 89 | 11588 | 13 |
| freeze-90 | 0, 0; 0 | 0 | 461414 | 104732 (7976) | 9.0 s, 9.5 s | - | never | 8 ms | 86 | 9860 | 13 |
| even-split | 0, 0; 0 | 0 | 35643 | 163865 (4368) | 9.0 s, 9.1 s | never | never | 8 ms | 98 | 9122 | 78 |
| tenth-cut | 10, 0; 0 | 117 | 31 | 44080 (1726) | 9.0 s, 9.1 s | 12.7 s | 9.5 s | 72 ms | 39 | 6329 | 88 |
| one-lost | 0, 0; 0 | 0 | 0 | 110 (110) | -, 2.5 s | 3.0 s | 8 ms | 8 ms | 16 | 1963 | 9 |
| tenth-lost | 0, 0; 0 | 0 | 0 | 2277 (2277) | -, 3.5 s | 3.4 s | 8 ms | 10 ms | 25 | 4413 | 21 |
| wiped | 0, 0; 0 | 0 | 84685 | 354147 (12488) | -, 9.6 s | - | never | never | 73 | 18951 | 1320 |
| starved | 0, 17; 0 | 332 | 0 | 5711 (5464) | 9.8 s, 12.1 s | - | 3.1 s | 83 ms | 37 | 4399 | 25 |
| two-cores, seed 1 | 17, 3; 0 | 167 | 5940 | 34259 (22787) | 27.0 s, 29.5 s | never | never | 19.7 s | 100 | 2806 | 53 |
| two-cores, seed 2 | 18, 5; 0 | 272 | 7060 | 39207 (24644) | 20.0 s, 22.9 s | never | never | 22.7 s | 100 | 2728 | 57 |
| two-cores, seed 3 | 17, 1; 0 | 152 | 3812 | 24989 (17006) | 20.1 s, 23.4 s | never | never | 15.7 s | 100 | 2857 | 60 |
| freeze-10, 400 hosts of 60 machines | 0, 0; 0 | 0 | 0 | 7481 (4488) | -, 9.6 s | - | 8.9 s | 8 ms | 60 | 21942 | 27 |

The starved computer's 13 hosts were not yet counted as victims here, so their wakes are among the others.

### What it reproduces, and what it does not

| on real hosts | in the simulator | |
| --- | --- | --- |
| A split alone doubles the CPU, and the computers are at 99% as it heals. | 15% becomes 34%, and 98% as it heals. | yes |
| An even split of 400 leaves 172,000 requests unserved. | 35,643 on 100, which is 143,000 for 400. | yes |
| 14 healthy hosts are revoked 57 s after that split. | None, but the load ends after 30 s, and by then all is calm. | **no** |
| 40 hosts that are cut off are revoked, 740 machines lose memory, and their p99 is 25 s. | 10 are revoked, with 117 memories and 12.7 s. | yes, more mildly |
| A wipe leaves 207,000 unserved, with 3.7 million refusals and 170 kB/s of gossip. | For 400 that would be 339,000 and 1.4 million. Gossip averages 69 kB/s. | roughly |
| On 2 cores, up to 13 healthy hosts lose their leases, in 4 runs of 6. | 1 to 5 do, in 6 seeds of 6, and the fleet is still collapsed 30 s after the healing. | yes |
| A freeze of 10 s ends 9 leases, with a wake p99 of 19 s and 88,000 answers of 502. | No lease ends, on 100 hosts or on 400. There the p99 is 8.9 s, with 4,488 such answers. | **no** |

Both misses are leases that were lost *after* a fault, in a rush of reconnections. We suspect what is not modelled: lost packets, full listen queues, TCP's
backing off, and the cores that the real computers spent on their tunnels. A simulated bucket thaws for all hosts at once, and in order. We did not test that guess.

## The new design, before witnesses

These rows are of 4363c0f, where hosts resign, claim their machines again and refuse at once, but **leases are not yet backed by witnesses.** All but the split and the wipe had
`SLOW_DELAY` at 100 ms.

| fault | leases taken: victims', others'; resigned | memories lost | never served | refusals (502s) | refusal p99, slowest | p99: victims | other wakes | wakes after | CPU % | bucket calls/s | gossip kB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| even-split | 0, 0; 0 | 0 | 0 | 447311 (2639) | 389 ms, 9.0 s | 4.3 s | 4.3 s | 8 ms | 36 | 6920 | 64 |
| tenth-cut | 0, 0; 10 | 0 | 0 | 50664 (1031) | 2.0 s, 9.0 s | 4.1 s | 1.5 s | 75 ms | 28 | 5629 | 67 |
| one-lost | 0, 0; 0 | 0 | 0 | 0 (0) | -, - | 3.3 s | 8 ms | 8 ms | 19 | 2109 | 13 |
| tenth-lost | 0, 0; 0 | 0 | 0 | 17 (17) | -, 1.0 s | 3.7 s | 8 ms | 28 ms | 26 | 4645 | 20 |
| wiped | 0, 0; 0 | 0 | 88205 | 296320 (16283) | -, 16.6 s | - | never | never | 74 | 26137 | 934 |
| starved | 14, 0; 10 | 273 | 0 | 2990 (2856) | 9.2 s, 11.2 s | 7.8 s | 1.1 s | 80 ms | 35 | 3917 | 22 |
| two-cores, seed 1 | 0, 0; 18 | 0 | 0 | 10598 (478) | 2.6 s, 9.0 s | 8.6 s | 7.0 s | 119 ms | 100 | 2244 | 66 |
| two-cores, seed 2 | 0, 0; 17 | 0 | 0 | 10507 (424) | 3.2 s, 9.0 s | 9.4 s | 6.1 s | 110 ms | 100 | 2445 | 65 |
| two-cores, seed 3 | 0, 0; 18 | 0 | 0 | 10545 (438) | 3.3 s, 9.0 s | 9.9 s | 7.0 s | 103 ms | 100 | 2194 | 65 |
| tenth-lost, 400 hosts of 60 machines | 0, 0; 0 | 0 | 0 | 218 (218) | -, 3.2 s | 4.5 s | 8 ms | 8 ms | 29 | 17674 | 31 |

The split, the cut and the losses meet their targets for waits, and 2 cores no longer collapse. The freezes were not run, since it is witnesses that ride them out. The misses:

- **A starved computer** still loses leases, since its renewals wait behind its requests.
- **A slow host resigned too late.** With 27 hosts, of which 9 were starved, tasks waited 200 to 400 ms, just under the `SLOW_DELAY` of 400. But a wake waits
  many times, so those hosts were useless, and the first began to resign after 26 s. Then 5,821 requests were never served. With 200 ms it was 113, and with 100 or 50 none.
- **A wipe** asks for 750 MB/s from servers that have 500, and is no better than before. Gossip averages 43 kB/s, with one second of 934.
- **Wakes 15 s after a cut** have a p99 ten times the calm one. The column does not tell warm wakes from cold, and machines are moving back then.

## The new design, with witnesses

These are of the build just after c640c73, one seed each. The wipe was not run again.

| fault | leases taken: victims', others'; resigned | memories lost | never served | refusals (502s) | refusal p99, slowest | p99: victims | other wakes | wakes after | CPU % | bucket calls/s | gossip kB/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| freeze-5 | 0, 0; 0 | 0 | 0 | 0 (0) | -, - | - | 8 ms | 8 ms | 23 | 4819 | 9 |
| freeze-10 | 0, 0; 0 | 0 | 0 | 537 (537) | -, 9.0 s | - | 3.6 s | 8 ms | 52 | 5163 | 10 |
| freeze-45 | 0, 0; 0 | 0 | 12430 | 53545 (53412) | 9.1 s, 9.6 s | - | 23.6 s | 8 ms | 44 | 8987 | 11 |
| freeze-90 | 0, 0; 0 | 0 | 416719 | 98710 (2610) | 9.0 s, 9.0 s | - | never | 8 ms | 82 | 6346 | 10 |
| even-split | 0, 0; 0 | 0 | 0 | 447324 (3249) | 400 ms, 9.0 s | 4.4 s | 4.5 s | 8 ms | 40 | 18658 | 65 |
| tenth-cut | 0, 0; 10 | 0 | 0 | 50644 (1219) | 2.0 s, 9.0 s | 4.0 s | 1.4 s | 72 ms | 36 | 5540 | 60 |
| one-lost | 0, 0; 0 | 0 | 0 | 0 (0) | -, - | 2.8 s | 8 ms | 8 ms | 17 | 1650 | 7 |
| tenth-lost | 0, 0; 0 | 0 | 0 | 32 (32) | -, 990 ms | 3.8 s | 8 ms | 9 ms | 29 | 3209 | 18 |
| starved | 11, 0; 4 | 168 | 6111 | 145153 (8570) | 21.3 s, 30.0 s | never | 17.2 s | 76 ms | 51 | 7537 | 23 |
| two-cores | 0, 0; 21 | 0 | 9956 | 45419 (4370) | 14.2 s, 19.8 s | never | never | never | 100 | 2685 | 37 |

The freeze of 5 s, the split, the cut and the losses meet their targets for waits. **Three rows miss, and their causes have not been established:**

- **A starved computer still loses leases and memory,** and leaves requests unserved. Its hosts get about 3% of a core each. We suspect that their request paths stall for so long that
  they stop renewing, as a deadlocked host is meant to, before they have saved their machines.
- **2 cores collapse again,** although nothing is lost. The calm fleet now takes 77% of them where it took 68%, presumably for heartbeats, and the load was not lowered to match.
- **A freeze of 45 s** loses nothing, but some 53,000 attempts get a 502 and wakes wait. That has since been [traced to the simulated guest](riding-out.md#together-with-witnesses).

The tests in `testing/sim/tests/sim/peak.rs` are small versions of five rows. Each fails on the old design and passes here, so the two for a starved computer and
for too few cores are milder than their rows.

## What we got wrong

- The first model did not show healthy leases ending on 2 cores, in 6 seeds of 6, although the fleet collapsed. A call on the bucket had waited for its host's
  threads only once, where a real one also waits for its connection's task, both ways. Adding those two waits, at the same total cost, gave the row above.
  **We made that change because the first result differed from the real one,** so that row is weaker evidence than the others. The other rows hardly moved.
- A read of chunks first weighed 250 kB, on a guess of four reads to a cold wake, and a wiped fleet with 100 machines a host refused nothing. There are two reads.
- We guessed 25 µs for waking a thread, before measuring 70.

## The peak load

Real fleets at 60% CPU stayed swamped long after a fault, and no scenario showed that. Guests already cost CPU for each request, restore and sleep. What was missing was the load:
the Linux scenarios had four cores for each host, and were a third busy. `Scenario::busy_linux` has 72 machines on six hosts, in three zones of two cores, with Zipf traffic and an idle timeout of 1 s.

```sh
cargo run --release -p roost-sim --example faults_at_peak -- busy-roll busy-kill busy-zone busy-outage busy-surge
```

The real figures are from a separate test of `51536816`, with emulated guests. The simulated ones are of seeds 0 to 2.

| Fault | Real | Simulated | Without the slowing of crowded guests |
| --- | --- | --- | --- |
| A rolling restart: p99 of all requests | 9.5 to 18 s | 17 to 20 s | 16 to 20 s |
| `kill -9`: p99 of its machines | 5.7 s | 7.3 to 11 s | 7.0 to 8.5 s |
| A silent zone: unserved | 49 | 0 to 10 | 3 to 7 |
| An outage of 30 s: unserved; usual again | 1,425; over 90 s | 467 to 494; 33 s or more | 454 to 471; 34 s or more |
| Five times the load for 15 s: unserved; usual again | 740; 53 s | 818 to 833; over 35 s | 793 to 830; over 35 s |

**The slowing is a guess, and a measurement did not bear it out.** A real fleet's goodput doubled when clients sent each machine four requests at a time, so a simulated request costs double beside 128 others.
But one emulated guest with a threaded Python server, on a busy computer, took 18 to 25 ms of CPU for a request with 1, 4, 16, 32, 64 or 128 clients in a closed loop, and no trend.
So the real loss may be mostly work for clients that have gone. The last column shows that the collapses do not rest on the guess. With a cost that doubled at 64, one rolling restart left 135 unserved, where real ones left none.

A simulated outage is milder than a real one: few requests that are due after it go unserved, against up to 28%.

**A flood of creates does not collapse here.** A simulated host with one core made 3,249 machines a second when it was offered 7,000, where a real one makes 1,500 at best and a few hundred in that flood. A create's own CPU is not modelled.
That run also took 105 s, so it was not kept.

## What it does not show

- Memory, lost packets under load, and the CPU of the bucket or of the clients.
- Bytes as a host sees them. Its limiter and its queue of cold wakes see a simulated guest's few pages, and only the bucket's servers see the weight. So the
  row for a wipe says little about how well a host paces its cold wakes.
- Tokio runs a task that has just been woken by another next, which spares it the queue. Here every task queues, so a busy host is somewhat slower than a real one.
- `connections.rs` copies what `roost-peer` does, and must be changed with it.
- A measured run goes on past a late answer or a lost lease, and leaves out the oracle's checks of names, forks and attachments. Every answer and every commit is still checked.
