# Resigning

## The problem

A host that reached a majority revoked the lease of any that it could not reach. On 400 hosts at the
peak, `ebe6d54` took 20 s to revoke 40 hosts that were cut off, and 740 machines lost memory that
their hosts could have saved. It also revoked 14 healthy hosts after an even split had healed. Its
checks were TCP calls that queued behind requests, so a busy host looked like one that was cut off.

Now no peer takes a lease that is being renewed. [The protocol](../../docs/internals/protocol.md#resigning)
says what a host does instead.

## Who calls the roll

Our first sketch had every host in doubt call the roll. At the peak all 400 doubt any host that dies,
which would be 160,000 calls a round for the commonest fault. We did not build it. Instead the host
with the lowest id calls, always, and the absence of its call is the reason to doubt. That costs 399
calls a round, and needs nothing from the failure detector. When the caller itself is lost, everyone
calls for a round or two. In an even split everyone goes on calling, but only every 4 s in the end.

## By itself, or when asked

We built both. In 87a356a the majority's caller writes a request into the lease of each host that it
misses, and the holder finds it when its renewal is refused. All else is the same.

    cargo run -p roost-sim --example resigning -- --hosts 400 --cut 40 --seeds 1

The times run from the cut until the median and the slowest machine had answered from the other side.
The calls are all those on leases in 20 s, most of them renewals and watches. Ranges are over seeds.

| hosts, cut off, seeds | by itself: median; slowest | calls | asked: median; slowest | calls |
| --- | --- | ---: | --- | ---: |
| 3, 1, 5 | 3.1 to 4.9 s; 4.9 s | 231 | 3.6 to 5.6 s; 5.6 s | 266 |
| 40, 4, 3 | 3.4 to 4.0 s; 4.4 s | 3,326 | 4.2 to 4.5 s; 5.1 s | 3,173 |
| 40, 19, 2 | 3.8 to 3.9 s; 4.9 s | 5,865 | 4.6 s; 6.1 s | 6,590 |
| 400, 40, 1 | 3.4 s; 4.5 s | 34,636 | 4.6 s; 5.9 s | 31,156 |
| 40, 20, 2 | nobody resigned | 6,610 | nobody resigned | 5,384 |
| 40, none, 2, with 40% of packets lost | nobody resigned | 2,358 | nobody resigned | 4,865 |

Neither resigned needlessly in 62 more runs with 20% or 40% lost, 20 of them even splits. With three
real hosts in namespaces (`cargo nextest run --test partitions --no-capture`, debug builds on a shared
computer) we could not tell them apart: 4.5, 5.2 and 6.1 s by itself, and 4.3, 4.7 and 5.3 s asked.
We did not run the second under load. All these runs came before leases had witnesses.

We kept the host that resigns by itself. It is up to a second sooner in the simulator, for about as
many calls. A request also has two faults that the numbers hide. It changes a dead host's lease, which
begins its term again, and it makes a living host's renewal fail just when that host is in trouble.
And only a majority can ask, so a split in three would have had no remedy.

## A slow host

    cargo run -p roost-sim --example faults_at_peak -- starved --hosts 40 --aftermath-s 20

This starves 13 of 40 hosts at the peak for 60 s. One seed, with witnesses; no state was lost in any.

| slow means a delay of | sleeping machines are released | never served | refusals |
| --- | --- | ---: | ---: |
| 400 ms | only if no guest pauses for 10 s | 19,875 | 38,659 |
| 100 ms | only if no guest pauses for 10 s | 11,507 | 38,120 |
| 400 ms | at once | 4 | 8,197 |
| **100 ms** | **at once** | **0** | **2,418** |

We guessed that releasing 450 machines one by one would waste a starved host's CPU, and that one write
of the lease would be better. That was the worst choice. A release takes requests off the host at once,
and without that it hardly finishes saving. The slowest refusal still took 10.9 s, as the client timed
it, which misses the 10 s. Before witnesses, the worse choice also cost up to 6 leases and 21 memories.
Peers have since learnt to [leave a slow host alone](starved-hosts.md#leaving-a-slow-host-alone), and it releases only if no guest pauses for 9 s.

## What else went wrong

- A caller at first showed its group only while it missed someone. A host that had resigned was on
  nobody's roll, saw no group, and came back while still cut off. A whole group is now shown every 4 s.
- Rereading a machine whose owner is out of reach was limited to 2 a second on each host. The fleet
  now shares that limit, so that a small one soon finds what a host with a busy guest has released.

## What remains

- While a busy guest keeps its host's lease alive, a request that was sent into the cut waits out its
  deadline, though its machine may answer elsewhere by then.
- A host that receives no datagrams resigns, even if its connections work. That is as it should be:
  it hears no gossip and has no witnesses, and its peers serve its machines with their memory.
- A machine that never sleeps is not woken on its new host until a request comes for it.
