# A fleet of Linux machines

Sixteen hosts ran on a computer each, of 4 cores and 16 GiB, with 100 Linux machines a host and
`--paused-mib 10000`. The guests were emulated, and were forks of 16 parents. The load was
[the Linux reference load](earlier-figures.md) at its usual rate for each machine: 267 requests
a second, of which 27 were wakes. The computers' network is tunnelled, and their processors differ.
[Running a large fleet](../../docs/internals/running-at-scale.md#with-linux-machines) has the
commands.

## Before a flush saved memory

On `50f4001`, three hosts with 20 machines each shared one computer of 8 cores. When one was lost
silently, requests for its machines waited 14 s at p50 and 22.5 s at p99. Two popular machines had
gone back to a flush of their disks, so they must have booted and filled their heaps again.

## The first run, on `f81abe2`

[The whole report](scale/linux-f81abe2.txt) has 112,258 right answers and no wrong one. No state was
lost on a living host, and no machine booted.

| Phase | Result |
| --- | --- |
| No fault, for 60 s | Every wake was hot: p50 51 ms and p99 295 ms. Awake machines took 31 and 311 ms. |
| One host lost, three times | Its machines' p99 was 4.6, **11.3** and **10.5** s. The others' wakes rose 1.2, **1.9** and **3.1** times. |
| A rolling restart, one host every 10 s | Eight attached commands lost no output. But **4,832 requests were never served.** |

**The slow failovers were of popular machines.** The takeover and the resume took about a second. The
guest then took 2, 4 or 7.5 s over requests that it would answer in 30 ms. Those are TCP's intervals
for sending a SYN again. A wake lets all its held requests go at once, Python's server listens with a
queue of five, and Linux drops the handshakes that do not fit. The host now opens one connection at a
time to a port, and sends an unanswered SYN again every 50 ms.

**The rolling restart overloaded the fleet.** Its 1,600 machines moved 3,177 times, because the
balancer moves machines back to each host that returns. Every move ends a paused guest, and the next
wake is cold. The hosts read 83 GB from the one server that held the data, whose disk was also nearly
full, and the busiest computers stayed at 100%. The most popular machines need most of an emulated core
at the best of times. Once they had a backlog, they did not catch up.

A host's own process took about 700 MB, and 1,590 MB during the restart.

Another run, which was to compare two builds, measured nothing: its schedule was given a start that
had already passed.

## What the handshakes gained

One Python server was suspended, and then sent a burst of requests. `c8bbf98` ran beside the same build
without the change, three times:

| | Before | After |
| --- | --- | --- |
| 40 at once | 13, 14 and 16 failed | none failed; the slowest took 2.5, 2.0 and 1.8 s |
| 120 at once, and then 40 a second for 8 s | 86, 88 and 88 failed | none failed; the slowest took 7.6, 7.1 and 6.4 s |

The change first [sent late requests](../bugs.md), which a review found.

## The second run, on `20b8a6f`

This had the new handshakes, five servers for the bucket's data, and the schedule's default pace for
the restart. [The whole report](scale/linux-20b8a6f.txt) has 277,680 right answers and no wrong one.
No state was lost on a living host, and no machine booted.

| Phase | Result |
| --- | --- |
| No fault, for 10 minutes | None was refused. All but 11 of 15,898 wakes were hot: p50 53 ms and p99 369 ms. Awake machines took 25 and 184 ms. |
| One host lost, three times | Its machines' p99 was **6.2 s, never and 21.5 s**; 783 requests were never served. The others' wakes rose 1.3, **2.8** and **1.8** times. |
| A rolling restart, one host every 15 s | **6,962 requests were never served.** Six attached commands lost no output, and **two had not ended** when the run did. |

**So the handshakes were not the whole cause, and the fleet's targets for faults are missed.** The slow
requests that we looked at in the last loss were nearly all for one very popular machine. It resumed in
0.4 s, and its guest then spent 7 to 10 s on each request for half a minute. Our reading is that an
emulated guest near its capacity cannot work off the backlog of a failover. A host holds that backlog
for 9 s instead of refusing it, each request opens a connection and a thread, and clients retry. We have
not tested that. The restart moved machines 2,898 times and read 123 GB, and five hosts resigned as slow.

Three things remain to try: refusing at once what a backlogged guest cannot reach in time; not moving
machines back during a rolling restart; and a single host on the same computers, as the yardstick for
the fleet's wakes.
