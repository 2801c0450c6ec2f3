# Overload and herds

## The problem

Every queue in the first version had a bound, and that was not enough. The bounds were sized for a
herd, so a host with twice the load that it could serve took everything in and served it all late.

`scripts/overload` confines one host and its guests to one core, and offers it more and more of the
reference load with no retries. It can serve about 200 wakes a second with their other requests. These
first runs were on a shared 32-core machine, so read them for their shape. The latest figures are in
[journal/runs/performance.md](../runs/performance.md).

| version | offered a second | served | refusals, p50 | running machines, p50 | peak memory |
| --- | --- | --- | --- | --- | --- |
| `ea8e327` | 6,000 | 1,871 | 9.5 s | never served | 471 MiB |
| 16 starts at once | 3,000 | 2,799 | 104 ms | 192 ms | 119 MiB |
| | 6,000 | 4,388 | 146 ms | 573 ms | 385 MiB |
| 2 starts for each core | 1,500 | 1,504 | none | 1.3 ms | 96 MiB |
| | 3,000 | 2,867 | 1.7 ms | 3.1 ms | 98 MiB |
| | 6,000 | 5,556 | 2.6 ms | 4.7 ms | 123 MiB |

A few guests start at once, and the rest queue. We had guessed that the number hardly mattered. With 16 on
one core, the queue moved into the scheduler: every request waited behind sixteen starts at each step, and
so did every refusal.

## How to know

| signal | why not |
| --- | --- |
| the host's CPU use | guests, the bucket or a quota may be the limit instead |
| how long wakes take | a Linux guest rightly takes a hundred times as long as a probe |
| how many are waiting | a herd of 1,000 is served in a second or so, and must not be refused |
| how long the queue has gone without emptying, as in CoDel | built first. A large herd trips it too, so it could never refuse those already waiting |
| **whether the queue shrinks** | |

The first signal that we built took 1.5 s to trip. At four times the load, 800 wakes had queued by then, and
all new ones were refused for the 5 s that it took to serve those. We first read that as a fall in
throughput, because the benchmark files a wake under the time when it was due.

Now the queue is looked at every half second. If three times in a row it has not lost a sixteenth, the host
is overloaded, and refuses the backlog. From then on, a wake that finds the oldest waiter over 50 ms old is
refused at once. A start that has to read the bucket gives its turn up, or a stampede of cold wakes would
look like overload. Those have [a queue of their own](cold-wakes.md).

## What to refuse

A wake and its sleep cost some thirty times what a request to a running machine does. So at first only
wakes were refused: nearly all the cost, and a tenth of the requests. But then requests filled the core,
and wakes are the product.

Now an overloaded host refuses the same share of requests as it does of wakes. So it serves the mix that
it is offered, whatever that is. Two kinds are never refused. One is a request to a machine that has had none
for 250 ms, so the busy machines pay. The other is the first 400 a second for each turn, since so few cannot
be what holds the wakes up.

On a quiet 32-core machine, three runs each. The first three rows count only wakes that were both due and
served in the run, so the backlog described above lowers them.

| offered 4,800 a second, some 2.5 times too much | requests served | wakes served |
| --- | --- | --- |
| only wakes are refused | 4,448, 4,386, 4,476 | 16, 19, 25 |
| requests too, beyond 2,000 a second | 2,195, 2,118, 2,154 | 62, 60, 79 |
| beyond 800 | 1,201, 1,174, 1,240 | 72, 88, 93 |
| the same with the backlog refused, at 5,100 (12281ec) | 1,601, 1,580, 1,852 | 163, 159, 178 |

The price is plain: an overloaded host now serves about a third of the requests that it could. A refusal is not
free either. By our estimate it costs half of what a served request does, mostly in the kernel, and so
throughput still sags as the load goes up.

`an_overloaded_host_refuses_without_effect_goes_on_waking_and_loses_nothing` needs no clock. Its clients ask
again as soon as they are answered, so they overload a core of any speed.

## A herd

With 1,000 more wakes in one instant on 8 hosts, other requests had a p99 of 446 ms in an early run. They
waited in three places.

1. **For a connection to the owner,** since the herd held them all. [One shared connection](peer-transport.md) ended that.
2. **In the queue of wakes.** A queue of over 32 is now served newest first, unless the host is overloaded.
   The herd ends hardly later, and a wake that comes after it goes ahead of it.
3. **On the serving threads,** behind each step of eight starts. Now there are four. With a herd of 500 on one
   busy host, other requests' p99 went from 16.2 and 16.1 ms to 11.9 and 10.7. The herd's own was 789 and
   642 ms, and then 728 and 756.

| p99 in ms, in a run of 3 or 4 s | the herd | other wakes (p90) | running machines | the same, inside the hosts |
| --- | --- | --- | --- | --- |
| 56ce428, shared machine | 392 | 308 (57) | 112 | 91 |
| the first two cures, in turn with that | 349 | 116 (7) | 74 | 33 |
| all three (12281ec), quiet machine | 340, 336, 332 | 120, 87, 109 (21, 6, 23) | 80, 70, 74 | 28, 25, 30 |

So others still notice. The herd takes every core of the machine for a third of a second. The generator's one
thread opens its 1,000 connections too, and sent the other requests up to 20 ms late at p99. And a wake
that comes while the herd is still arriving cannot be told from it.

### Why herds varied

Later runs had a p99 of anything from 361 to 1,125 ms. Three in a row on one machine had been 822, 447 and 361, and the order was the clue.
A herd needs over a gigabyte at once. A new virtual machine gets each page from its hypervisor at the first touch, and the fleet was being timed
with that. To write 32 GB there took 9.7 s the first time, and 2.1 s the second.

| on one new machine, in this order | p50 | p99 | running machines, p99 |
| --- | --- | --- | --- |
| its first herd | 425 | 795 | 228 |
| the second | 216 | 426 | 99 |
| after touching 32 GB | 183, 199 | 325, 342 | 73, 86 |

`scripts/touch-memory` now comes before a measurement. A real host on a new virtual machine would pay the same, once.

### What did not help

One fleet was given a herd every 2 s, under a different variant each time. These herds are quicker, since the last one has left its
connections and frames. Each figure is a p99 in ms: the median over 5 to 7 herds, and for running machines over all of their time.

| | the herd | running machines |
| --- | --- | --- |
| plain, in two runs | 283, 239 | 60, 44 |
| frames filled by `pwrite` | 240 (first run) | 79 |
| one helper for a start, while others are under way | 267 (first) | 40 |
| no helpers then | 288 (first) | 12 |
| no helpers and `pwrite` then, all under `SCHED_BATCH` | 219 (second) | 13 |

The last row looks like the cure. But one host at 120× collapsed under it, with a p99 of 1.4 s: helpers are its capacity, and it
lost them just when it had a queue. `pwrite` alone costs an ordinary wake 5% at p99. Neither was kept.

The table does suggest why others wait. Without helpers the eight hosts leave some of the 32 cores to the generator and to each other's
serving threads. So much of that wait should be of the shared computer, but we have not timed a herd on separate ones.

## After a host's death

Other machines' wakes had a p99 of 3.2, 1.1 and 1.3 times what it was before the kill. Held requests are let
go when the lease ends, and each needed a connection to its rescuer for as long as its cold wake took.
With one shared connection it was 4.21 and 4.33 ms, 4.12 and 4.31, and 4.51 and 4.51, before and after, on a
quiet machine. Cold wakes changed in the same build, so the connection may not have all the credit.

## The trial's stampede

There all 1,000 machines of a dead host are asked for in one instant, and other wakes' p99 may double. On a quiet
machine (12281ec, one run) it **missed**: 3.1 ms before, and 8.9 during. In a run on a busy one, the three slowest
wakes came at two moments: when the 1,000 connections were opened, and when the lease ended.

The second showed a flaw. Held requests were paced only as far as they had time to spare, and these had all waited
a whole term, so they went at once. They now go 0.4 ms apart or more, for up to 240 ms. Three runs on a quiet
machine then held (c7365eb):

| seed | p99 before, ms | during | the slowest |
| --- | --- | --- | --- |
| 1745853172 | 3.95 | 6.18 | 31 |
| 3416489892 | 4.35 | 6.16 | 57 |
| 2367626265 | 4.12 | 5.98 | 34 |

The margin is thin. That p99 is the fourth slowest of some 330 wakes, and against the first run's calm of 3.1 ms
these would barely have held. Other work landed between the two builds, too. In each run, two wakes still waited
10 to 57 ms while the connections were opened, mostly outside the hosts' own clocks. We have not found out how much
of that is the trial's own client.
