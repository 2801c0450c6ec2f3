# Faults at the peak, with witnesses

Three runs of [the schedule of faults](../../docs/internals/running-at-scale.md), on 400 hosts with
180,000 probes at 30,000 requests a second. Thirty computers of 8 cores ran the hosts, 18 of 4 cores
the bucket, and 8 of 8 cores the load. Their network is tunnelled and their processors differ, so
compare figures only within a run. Each fault ran once in a run.

| Run | Build | Report |
| --- | --- | --- |
| 1 | `3092f7a` | [the whole table](scale/faults-3092f7a.txt) |
| 2 | `4d0da76`, with the fixes that run 1 led to | [the whole table](scale/faults-4d0da76.txt) |
| 3 | the same, with `--ride-out-s 55` | [a freeze of 45 s, a cut and a loss](scale/faults-4d0da76-ride-out-55.txt) |

| Fault | Run 1 | Runs 2 and 3 | Verdict |
| --- | --- | --- | --- |
| none: warm p99 | 36.9 ms | 15.1 and 10.2 ms | |
| frozen for 5 s: warm p99 over steady | 1.06 | 1.22 | met |
| an even split for 60 s | all served; refusals' p99 0.4 s | the same | met |
| one host lost: its machines' p99; others' wakes | 3.2 s; 0.94 | 3.1 s; **1.59** | the second is missed once |
| 40 lost: the same | 3.3 s; **5.0** | 3.2 and 3.3 s; **2.3** both times | the second is missed |
| 40 cut off: p99; slowest | 9.7 s; **22 s** | run 3: 5.4 s; **11.3 s** | memory intact, the slowest is missed |
| one computer starved | **22 leases and 501 states lost** | nothing lost, but its machines hardly answered for the 60 s | waits are missed |
| frozen for 90 s: largest host | nothing lost; **211 MB** | nothing lost; **228 MB** | memory and recovery are missed |
| frozen for 45 s, ridden out | | nothing lost; 134 MB; **p99 48 s** | missed |
| all wiped: never served; 99% served at once from | 92,463; 116 s | 2,188; 52 s | |
| the same: useful bytes; gossip; largest host | **42%; 209 kB/s; 272 MB** | **48%; 202 kB/s; 209 MB** | missed |
| answers judged wrong | **21** | **1,001** in run 2, none in run 3 | open |

In runs 2 and 3 no living host lost its lease or a guest's state.

## What run 1 led to

- A starved host [lost its lease](../decisions/starved-hosts.md) to its own watchdog, and its CPU to
  its peers' handshakes.
- After the long freeze every host was overloaded, and 66 resigned as slow. In run 2, three did.
- A host that was cut off held requests for 9 s, although no wait could help. It now refuses them.
- Hosts that came back ranked first for 18,000 orphans, and the fleet's rate of rescues was shared by
  head, so they took 100 a second. For minutes over 1% of warm wakes paid for a takeover. The rate is
  now shared by work, and 15 s after the cut the warm p99 was 1.12 times steady, where it had been 5.4.
- The checker spent failed requests in the wrong order, which probably explains the 21 verdicts.

## What is open

1. **The 1,001 verdicts are not cleared.** [The evidence](wrong-digests.md) points to requests that
   waited in the network for over 40 s, and were lawfully served after their client had given up. But
   a host that dates arrivals wrongly would look the same. The load must record enough to tell.
2. **The checker can stall its generator.** Its work grows with a machine's failed requests times the
   gaps in its counter. One generator of run 2 stopped for four minutes, so the long freeze and the cut
   after it had seven eighths of the load, and their waits mean little. In run 3 the generators sent up
   to 31 s late during the freeze. For its first 6 s the warm p99 was under 60 ms. We suspect the same
   stall, on popular machines with volumes, but have not shown it. Mend this before the next run.
3. **A starved host keeps its machines for too long.** Thirteen hosts shared one core with eight busy
   loops. They kept their leases, but took most of the minute to save, and held refusals for up to 61 s.
4. **Memory** passes 150 MB whenever very many clients retry at once.
5. **The report is too quick to say "not calm".** It files a request under the time when it was due, so
   the first refusals of a fault can fall in the phase before. Other phases really did begin in the wake
   of the last: the cut in runs 1 and 2, and the loss of 40 in run 1.

## Checked separately

A client that was written from the interface, without sight of the code, ran 40 scenarios of
partitions, outages, stops, kills and starvation on 3 to 8 hosts, each with a fresh seed.

| Build | Result |
| --- | --- |
| `3092f7a` | 134 runs. No stale answer and no lost save. A host under 1,500 busy loops lost state (seed 209887). Healthy hosts refused after up to 12.1 s on lossy links (906474) or behind a starved owner (341022). |
| `792854e` | 39 of 40 held. Under the worst starvation (253493), 103 answers came after 10 s, and nothing was lost. |

## Failures of the tests along the way

- On `2aab87c` every stage passed but `linux`. Its test of the second claim had a race, and
  [was replaced](../reviews.md).
- At a load average of 300, three end-to-end tests of floods and overload failed once, and two of Linux
  guests. Their causes were not looked into. They passed on `21af835`.
