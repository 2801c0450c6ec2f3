# Faults at the peak, with witnesses

Six runs of [the schedule of faults](../../docs/internals/running-at-scale.md), on 400 hosts with
180,000 probes at 30,000 requests a second. Thirty computers of 8 cores ran the hosts, 18 of 4 cores
the bucket, and 8 of 8 cores the load. Their network is tunnelled and their processors differ, so
compare figures only within a run. Each fault ran once in a run. Runs 5 and 6 had 40 computers for
the hosts, so some of their gain is the rig's. [They come last](#runs-4-to-6), and say where things
stand.

| Run | Build | Report |
| --- | --- | --- |
| 1 | `3092f7a` | [the whole table](scale/faults-3092f7a.txt) |
| 2 | `4d0da76`, with the fixes that run 1 led to | [the whole table](scale/faults-4d0da76.txt) |
| 3 | the same, with `--ride-out-s 55` | [a freeze of 45 s, a cut and a loss](scale/faults-4d0da76-ride-out-55.txt) |
| 4 | `ab91bc7` | [most of the table, a restart and a freeze of 45 s](scale/faults-ab91bc7.txt) |
| 5, 6 | `9e2fb79`, the second with `--ride-out-s 55` | [the whole table, and a freeze of 45 s](scale/faults-9e2fb79.txt) |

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

## What was open after run 3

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

## Runs 4 to 6

Before these, the load learnt [when its requests arrive](../decisions/checking-records.md), its checker
moved off the sending threads, and its retries got a bound of their own. Until then, a generator with
16,384 requests being retried sent no new one. No request in these runs was sent a second late.

| Fault | Run 4 | Runs 5 and 6 | Verdict |
| --- | --- | --- | --- |
| none: warm p99 | 18.9 ms | 20.0 and 12.5 ms | |
| wrong answers | none in 21.6 million | none in 31.3 million | met |
| state lost on a living host | **3 reported**, see below | none | met |
| frozen for 5 s: warm p99 over steady | | 1.08 | met |
| frozen for 45 s, ridden out: the same | spoiled | 1.04; 136 MB | met |
| an even split for 60 s | | all served; refusals' p99 0.4 s | met |
| one host lost: its machines' p99; others' wakes | 3.0 s; 0.97 | 3.3 s; **1.51** | the second is missed once |
| 40 lost: the same | 3.4 s; **11.2** | 3.2 s; 1.15 | met |
| 40 cut off: p99; slowest | 4.3 s; **13.6 s** | 4.3 s; 9.7 s | met |
| one computer starved: never served; longest refusal | **8,160; 48 s** | none; 9.2 s | met |
| frozen for 90 s: largest host; warm p99 15 s after | **156 MB; 221 ms** | **155 MB; 7.6 s** | nothing lost; both are missed |
| all wiped: first answers; 99% served at once from; never served | 10.0 s; **never**; 149,840 | 10.0 s; 18 s; 485 | met |
| the same: useful bytes; gossip; largest host; warm p99 15 s after | **42%; 219 kB/s; 190 MB; 25 s** | 53%; **107 kB/s; 222 MB; 84 ms** | the last three are missed |

**One computer spoiled the second half of run 4.** From the cut on, it was 85% busy where the others
were 48%, and after the wipe its network held packets for tens of seconds. Of the three states that
the report counts as lost on living hosts, two were on hosts of that computer which were killed 45 and
60 s after their last answer. The third is real. A host there could not get its writes through to the
bucket, its lease was ended, and others took its machines. A host measures its own slowness by its wait
for a core, so one whose queue is in the network does not resign in time. That is not mended.

**The long freeze congests one computer's network in most runs.** In run 5 one computer resent 1.3
million segments, and no other with hosts came near. Clients sent 16 million attempts in those 90 s.
The fleet as a whole had caught up 12 s after the thaw, but what entered or lived at that computer, a
fortieth of the load, stayed slow for 40 s. That sets the p99, and accounts for the attempts of over
10 s: no host held a refusal for that long. It is the very condition of the 1,001 verdicts of run 2,
and this time there was none.

**After a wipe, memory follows the requests that are held.** Hosts held 184,000 at once, at about 18 kB
each, while they read 7 GB/s into empty caches. The second design for idle connections took a long
freeze from 228 to 155 MB, but does nothing for requests that are held. Refusing them instead
[lost the comparison](../decisions/holding-or-refusing.md). Wakes are slow 15 s later because that
reading goes on for half a minute, with the hosts 60 to 90% busy. The
[second design for gossip](../decisions/gossip-floods.md#a-second-try) halved it, and is 7% over.

`scripts/scale box` passed at its default sizes on `50f4001`, twice, on a computer of 8 cores.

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

## Again, on one computer

These runs have [the pace of rescues](../decisions/stampede.md#a-pace-with-deadlines) and [a fix of the limiter](../decisions/wipe-at-peak.md#a-limit-on-the-number-of-wakes), shortly before their last changes. Each ran once.

**Thirty real hosts,** with 40 probes each, shared six cores with the simulator's tests, which kept those full. It was a release build, with the least weight for wakes. [The report](scale/box-30-hosts.txt) meets the demand `limits`.

    scripts/scale box --host-arg=--threads=1 --however-small --hosts 30 --machines-per-host 40 --phases steady:s=10,freeze:s=90:rest=40,wipe:rest=35

| Fault | Result |
| --- | --- |
| frozen for 90 s | Nothing was lost, and the slowest refusal took 9.2 s. 11,028 requests were never served, about as many as were due over 30 s before the thaw. The warm p99 15 s later was 1.46 times steady. The generator fell 1.25 s behind. |
| all wiped | Every request was served. But first answers took **11.0 s**, the slowest refusal took **10.2 s** at its client, and the warm p99 15 s later was **557 ms**. |

The trial `failover` held on the same build: 186 machines had a p99 of 3.56 s, and no request failed.

**In the simulator,** with the example `faults_at_peak` and seed 1:

| Fault | Before: never served; p99 of the lost machines, and of other wakes | After |
| --- | --- | --- |
| `linux-lost` | 0; 3.7 s, 77 ms | 0; 3.7 s, 96 ms |
| `linux-popular-lost` | 0; 9.7 s, 208 ms | 0; 9.4 s, 102 ms |
| `linux-busy-lost` | 0; 4.5 s, 242 ms | 0; 4.5 s, 191 ms |
| `linux-busy-third-lost` | 0; **13.8 s**, 689 ms | 0; 8.5 s, 725 ms |
| `linux-half-full-lost` | **11; 29.2 s**, 8.6 s | 0; **21.7 s**, 1.6 s |

Those have six hosts. With seed 0 and the pace as first written, the fourth took 15.0 s, so its gain may be luck.

With 100 hosts, `freeze-90` lost no lease and no memory. Its slowest refusal took 9.0 s, and wakes had their usual p99 15 s after the thaw. 411,918 requests were never served, where 450,000 were due over 30 s before the thaw.
[The wipe of 40 hosts](../decisions/wipe-at-peak.md#a-limit-on-the-number-of-wakes) left 78 to 516 unserved.

**The brief's size was not reached.** `wiped` and `freeze-90` were begun with 400 hosts of 100 machines. They were stopped with no result after 43 and about 28 minutes of CPU, at some 15 GB each.
No real Linux fleet and no rolling restart was run.
