# One limiter in front of the bucket

## The problem

A host had gathered seven separate guards against asking too much of the bucket: a queue for each class of call, a rate
limit, three concurrency limits (for large uploads, cold wakes and takeovers), and two semaphores (for hedged reads and
background prefetching). They were made in three crates, with two implementations of a queue and three kinds of permit. A
caller that wanted to know whether the bucket had room had to ask two of them. [bucket-budget.md](bucket-budget.md) and
[mass-recovery.md](mass-recovery.md) say why each was added.

The aim was one module, one queue and one control law.

## Can one control law do?

A store shows in two ways that it is overloaded: it refuses calls with `SlowDown`, or it gets slow. We tried each law on the
other's signal. All figures are in virtual time.

**Only a concurrency limit.** In place of the rate limit, each host had a limit on its calls in flight, with AIMD: a refusal
left 70% of it, down to one call, and each round of successes added one. The test is
`leases_survive_a_stampede_and_the_store_is_kept_busy`: 1,000 wakes on a store that serves 1,000 calls a second and can save up
one second of them. Counts are sums over five seeds, and times are the worst. A lease's term is 2.5 s.

| hosts | law | renewals refused | longest gap in a lease | last wake |
| --- | --- | --- | --- | --- |
| 2 | rate | 2 of 117 | 0.87 s | 8.4 s |
| | concurrency | 5 of 119 | 0.88 s | 8.2 s |
| 8 | rate | 7 of 481 | 0.87 s | 8.7 s |
| | concurrency | 215 of 654 | 1.25 s | 8.3 s |
| 32 | rate | 19 of 1,993 | 0.87 s | 8.9 s |
| | concurrency | 8,089 of 8,813 | **7.9 s** | 8.3 s |
| 100 | rate | 101 of 7,017 | 0.93 s | 9.9 s |
| | concurrency | 33,632 of 34,736 | **8.3 s** | 8.3 s |

A refusal comes back at once, so a host with a single call in flight still sends many a second. By 32 hosts those fill the
store, and leases are lost.

**Only a rate limit.** All work was admitted at once, and a call that took longer than its target (400 ms for a read, and 1 s
otherwise) counted as a refusal. The tests are the chunk store's `recovery` ones, behind a link of 8 MB/s.

| | concurrency | rate |
| --- | --- | --- |
| three times the wakes that the link can feed: served, of 4,000 | 1,414 | **502** |
| the share of the link that went to those | 99.9% | 28.5% |
| the slowest that was served, in the second half | 3.3 s | 15.6 s |
| the slowest that was not | refused at once | failed after 12.5 s |
| a burst of 220 wakes: the middle one, and the last | 3.9 s, 7.1 s | 6.6 s, 7.1 s |
| 100 writes of 1 MiB at once | all succeed | not all do |

A limit on calls knows nothing of their sizes, cannot refuse a wake as a whole, and learns of a burst only after all of it has
been sent.

Each was one plain attempt, and neither was tuned. We did not try a concurrency limit that may fall below one call, since that
is a rate limit again.

## The choice

There are two laws behind one interface, `roost_store::Limiter`, with one queue and one kind of permit.

- Every call passes the rate limit, in order of its priority class. Lease calls never wait. (A strict order starved the lower
  classes, so since [L26](../bugs/L26-busy-volumes-starve-flushes.md) each has a share of every limit.)
- A wake, a takeover or a large upload is first admitted whole by an adaptive concurrency limit. Each kind has its own, because
  each has its own unit and target.
- Hedges and background prefetches never wait. They have fixed limits, and run only while cold wakes have headroom.
- A caller that can put its work off asks one question, `has_headroom`.

The laws and their numbers did not change. These figures were the same before and after, to every digit that is printed:

| | |
| --- | --- |
| the store's stampedes, and the chunk store's `recovery` tests | the rows above |
| `a_stampede_too_large_for_the_bucket_is_served_at_its_pace`: a tenth, half and all are served after | 8.2 s, 20.2 s, 36.4 s |
| the simulator's `mass_failure` with 40 hosts and 1,800 machines: p99 after losing one, a tenth and all | 2.58 s, 2.59 s, 2.67 s |

One thing differs. The limit on takeovers now belongs to the host's process, so a new incarnation keeps what the last one learnt.
