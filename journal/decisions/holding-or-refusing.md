# Holding or refusing

## The problem

In an even split, half of all requests enter on the wrong side. Each was held for 9 s and then refused. Meanwhile each tried its
owner again and again, directly and through a relay by turns, and the relay dialled too. On 400 hosts that left 172,000 requests
never served, because a client had time for only three attempts in its 30 s. It also took the CPU that the healing then needed.

But a request for a dead host's machine should be held, since it will be served in about 3 s. From one host, a dead peer and a
peer on the other side look the same. And a host with 75 requests a second has not even tried many of its 200 hidden peers when
the split is 5 s old.

## Telling the two apart

| signal | why not, or why |
| --- | --- |
| read the peer's lease, and see it renewed | That is 80,000 watches in a split of 400 hosts, and a lease that is seldom written shows nothing in time. |
| ping every peer by datagram as soon as one is missed | It needs a new protocol, and gossip turned out to know already. |
| **how long it has been** | A dead peer's lease ends within 4 s. One that is still missing after that is probably alive. |

The peers that one partition hides share its age. SWIM supplies those that were never tried: 5 s into a simulated split of 400
hosts, a host doubted 97% of the other side. A doubted peer is pinged before it is sent a request, so the refusal is a 503 and
not a 502. A minority is given 9 s, since it is about to resign. [The protocol](../../docs/internals/protocol.md#a-request-whose-owner-cannot-be-reached)
has the rules.

Held requests no longer try anything. One search looks for each missing peer, and a host begins at most 50 a second. Once it has
given a peer up, and gossip misses it too, that is 4 a second.

## The three policies

Always holding is `18303d2`. Never holding is `bba7315` with `ROOST_TRY_NO_HOLDING=1`, which the next commit removed.

An even split of 25 s, with 48 real hosts and 200 machines each, in two network namespaces. These are one run each, one after the
other, on a shared 32-core machine with a load average of 60 to 80. Clients paused for 1 s after a 503.

| from 5 s into the split | always hold | **hold while something can come of it** |
| --- | --- | --- |
| a refusal: p50, p99 | 9.2 s, 10.0 s | 1.3 ms, 0.44 s |
| of those, 502s | 9 | 0 |
| a request that wakes nothing, through its retries: p99 | 21 s | 5.9 s |
| a host's CPU, against its own steady figure | 3.5 times | 1.7 times |
| requests that a host was holding at the end | 241 | 2 |
| calls that a host relayed, each second | 294 | 0 |
| a host's CPU in the 5 s after the healing | 2.4 times | 1.5 times |

Hosts lost silently, of 40 in the simulator at the peak, with clients that retry after 0.5 s:

    cargo run --release -p roost-sim --example faults_at_peak -- one-lost tenth-lost --hosts 40 --machines-per-host 100 --aftermath-s 5

| | never hold | **hold while something can come of it** |
| --- | --- | --- |
| one lost: refusals; its machines' p99 | 411; 3.5 s | 0; 3.4 s |
| four lost: the same | 1,015; 3.8 s | 0; 3.7 s |

So never holding is hardly slower for a client that retries, which we had not expected. But every client would have to retry, and
one that does not would see errors at each failover.

The same simulator, with 100 hosts split evenly for 60 s (`even-split --hosts 100 --machines-per-host 100`), served every request.
A refusal's p99 was 389 ms, and 15 s after the healing a wake's p99 was the calm 8 ms. The CPU went from 14% to 19%.

## What is still wrong

- The CPU more than doubles for two single seconds of that run: 32% when the held requests are refused together, and 34% at the healing.
- In the first seconds, requests are still written to connections that have just gone silent. A POST among them gets 502 after about 2.5 s.
- The 0.44 s is that of the few requests which wait for a search, in case the partition has healed. In later runs of 36 hosts, with a
  load average of 150 to 210, the p99 was 1.1 s.
- If over two fifths of the fleet die and their leases take more than 4 s to end, requests are refused that could have been held.
- A host whose own lease has lapsed, in a long outage of the bucket, still held each request for 9 s. It [now refuses](riding-out.md#together-with-witnesses).
- None of this has run on 400 real hosts.

## A run that failed

We started four fleets of 48 hosts at once, so that all the variants would meet the same noise. With the machine's other work that
gave a load average of 300, and all four collapsed, the old build too, before or soon after their first fault. They lost leases of
living hosts, and held refusals for up to 31 s. Nothing could be compared. It does show that quick refusals do not save a fleet whose
computer has no CPU left.

## A host that is cut off

With 40 of 400 real hosts cut from their peers, the slowest of their machines answered after 11.3 s, against a target of 10. The p99 was
5.4 s, so the handover itself was in time. But the slowest refusal had been held for 9.18 s. A host had sent that request into the cut, where
the other side keeps its leases, so no verdict ever came. Its client's retry was then too late.

    cargo run --release -p roost-sim --example faults_at_peak -- tenth-cut --hosts 100 --aftermath-s 20

| a host that is cut off | the slowest refusal | its machines' p99 | 502s | the slowest answer on 400 real hosts |
| --- | --- | --- | --- | --- |
| as it was, in `45c4340` | 9.0 s | 2.9 s | 1,194 | 11.3 s |
| finds each peer by a search before it sends it anything, and waits for no verdict or lease (`41008c0`) | 9.0 s | 3.6 s | 1,107 | 13.6 s |
| **also gives up the calls that it had sent to hosts which miss its roll call** (`62615b5`) | 3.8 s | 2.7 s | 1,153 | |

The simulated figures are of one seed each. We had expected the first change to be enough, since we blamed the requests that such a host sends to a taker
after its neighbours have resigned. But it takes about 3 s to know that it is cut off, and by then the requests that matter have been sent.

Only the calls that began before the host knew are given up. A later one has been let through by a search, which is newer than the roll call.
The price is a 502 for a long request, if the partition would have healed before its deadline.

We did not build a shorter deadline for all forwarded requests, which would fail slow wakes in a healthy fleet. Nor does a host give up on any
peer that misses a ping, because a stall that a lease survives must not cost that host its requests.

**"Cut off" now has one meaning,** which is the standing that the roll call gives this host. Routing used the same word for a peer that is not worth waiting
for, and calls that `Unreachable` now.

## What a held request costs

After a wipe, 400 real hosts held 158,000 requests while the old leases ran out. Their computers were 65 to 86% busy in those seconds, with nothing served,
and so the replica was rebuilt late, just as the cold wakes began. The simulator charges 2 µs for a poll, and had shown 17 to 25%.

We have no profile of that run, and found this by reading. Each held request ran the router every 50 ms. It also ran it at *every* verdict and every successful search,
whichever peer that was about. With 400 requests and up to 100 such events a second, that is up to 48,000 steps a second on each host.

Now a request is woken only by news of its own owner. While over 50 peers are suspected its poll slows too, to 200 ms at most, so those 400 requests take
2,000 steps a second. The loss of one host or of 40 is noticed as soon as before. In the simulator their machines' p99 was 2.5 and 3.2 s afterwards.
Those counts are arithmetic, and starting processes, connections and lookups had their share of that CPU too.
