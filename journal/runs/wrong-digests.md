# The 1,001 wrong answers of a run of 400 hosts

On `4d0da76`, the load's checker judged 1,001 of 26.7 million answers wrong. In the same run one of
the eight load generators stalled for four minutes. We suspected that the stall had caused the
verdicts. It had not: the generator that stalled reported none.

**The likeliest cause is that requests spent over 40 s in the network on their way to one computer,
and were served after their clients had given them up.** Nothing in the records points to a lost
write, a second delivery or a refusal that had an effect. But the records keep only examples, so
they cannot clear each verdict, and the run's line "wrong answers" stays a miss. Neither Roost nor
the checker was changed.

Two later runs [had a checker that sees arrivals](faults-at-peak.md#runs-4-to-6). Each met the same kind
of queue at one computer, and neither had a wrong answer, in 53 million.

Times are UTC. One computer was starved from 08:11:55 to 08:12:55, and the bucket was frozen from
08:13:45 to 08:15:15.

## The wrong answers

### What is known

- Two generators reported them, 939 and 62. The first came at 08:15:28, and 952 had come by
  08:16:03. The other 49 came a few at a time until the run ended.
- The records keep 55 examples, from 31 machines on many hosts. 28 are of `delivery` ("the counter
  rose by 1 more than lawful deliveries explain"), 22 are wrong bytes under `nothing-lost`, and 5
  are wrong bytes under `memory-resumed`. The run's summary showed only the second kind.
- **All 28 examples of `delivery` name a request that timed out on its way through one and the same
  computer,** of the 30 that ran hosts. It was not the starved one. Those requests were sent during
  the freeze, and given up after 30 s. Where there is only one suspect, the counter took its extra
  step some 40 to 45 s after that request was sent. The checker allows 40 s.
- That computer resent 456,000 TCP segments in two minutes, nearly all between 08:14:20 and
  08:15:38. The next worst resent 13,000. Its CPU was about 60% busy until the freeze ended.
- Merely connecting to it, which is its kernel's work and not a host's, took one generator 4 s at
  08:14:27, 9 s at 08:14:32 and 16 s at 08:14:47.
- Requests that entered there were served up to 27 s after they were sent, while by the host's own
  account that one took 7 ms. The delay was on the way in: a request that had been under way for
  17.6 s got the counter after one that had just been sent through another computer.
- Of the sampled requests that were served, the two generators had the slowest, at 27 and 22 s. The
  slowest of any other took 19 s.

### What is inferred

The computers reach each other through tunnels. Under the retries of the freeze, the path from the
generators to that computer built up a queue. A client that gives up resets its connection, but
that cannot recall what has left its computer. When the queue drained, the hosts saw new requests
and served them. The promise is that a request reaches the guest within 10 s *of arriving*, so that
is lawful. The checker cannot see arrivals, and assumes that a request arrives before it is given
up, or never.

A write that lands after the checker has dropped it changes a page that the checker is sure of, and
the next answer that reads the page has "wrong bytes". On a busy machine another failed request is
usually at hand to explain the counter's step, so the wrong bytes come alone, between consecutive
counters, as in the summary. A history shows just that:

```sh
cargo test --workspace --test histories a_write_that_arrives_too_late
```

The 49 later verdicts would be such pages, read for the first time or no longer hidden behind an
unsure page of the same digest. The six other generators had none, through the same later faults.

### What is unknown

- **Where the bytes waited.** No packets were captured. That they were not in a host's socket rests
  on the slow handshakes, and on the host's own dating of arrivals, which is part of what is under
  test. If that dating is wrong, this is a breach of `delivery`. It was not reproduced with real
  processes.
- Why only that computer had a queue. The run before had one of up to 21 s, at another computer.
- The cause of each of the 946 verdicts without an example. Nor are the five examples of
  `memory-resumed` proved: only one is of a machine that also has an example of `delivery`.

Allowing a longer time would silence the verdicts, and would hide late deliveries too, so we did
not. To settle it, a run must record arrivals apart from the hosts: by a capture of packets at each
computer, or by a ping from each generator to each computer that shows the queue.

## The stall

### What is known

- A third generator answered almost nothing from 08:13:08 to 08:17:04, and meanwhile kept exactly
  one of its cores busy. The waits of 239 s and more, and "87% of the load served", are its doing.
  **So the long freeze, and the cut that followed it, met only seven eighths of the load.**
- One of its most popular machines had been on a starved host. In the seconds before the stall, the
  backlog of that machine's requests was served, mixed with answers of 502.
- The checker's work for one machine grows with the product of the failed requests and the gaps in
  the counter. At each gap, `Contents::doubt_after` marks the pages of every request of unknown fate
  again. It runs under the machine's lock, for which every thread of the generator soon waits.

These times are for histories in which as many requests got 502 as were served, all overlapping,
in a debug build on a shared computer:

| Requests that got 502 | None had an effect | Each had an effect, and left a gap |
| --- | --- | --- |
| 2,000 | 0.08 s | 1.0 s |
| 8,000 | 1.1 s | 8.3 to 9.2 s, and 1.0 s without `doubt_after` |
| 16,000 | | 25 s |

So the search for the earliest deadline, which `19be898` added and we first suspected, is at most an
eighth of the cost.

### What is inferred, and what is unknown

That this was the stall is an inference. No stack was taken, the number of that machine's failed
requests was not recorded, and the histories above reach 25 s, not 236 s. The checker
now doubts a request's pages once, and again only when they have been made sure since. It checks
100,000 failures on one machine in a test, and runs on threads of its own, so that it cannot delay a
request.

## The hosts' own dating

The load now [dates an arrival by the kernel's acknowledgement](../decisions/checking-records.md).
`scripts/late-arrivals` tries that with three real hosts, in one run each:

| Fault | Requests that got no answer | Right | Wrong |
| --- | --- | --- | --- |
| Packets to one host take 45 s, and none is lost. | 2 | 8,189 | 0 |
| That host is stopped for 35 s. | 165 | 8,842 | 0 |

A host was then stopped while requests lay in its kernel, to see whether it dates any of them wrongly. Over
plain HTTP, which the load uses, it did not. Over HTTPS it took pipelined requests for new ones. That was
[a real breach](../bugs.md), and is fixed.
