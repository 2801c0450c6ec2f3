# A guest's limit on requests

## The problem

A guest was handed 128 requests at once. With a tenth of a core, those took it 20 s or more, and no deadline covered them. So after an outage or a
surge it worked for clients that had gone ([P1860](../bugs/P1860-busy-fleet-stays-swamped.md)). [We had decided](backlogs.md) that a host cannot tell a long poll
from work. It cannot from the request, but it can from the guest.

## The design

`crates/core/node/src/admission/guest_limit.rs` has the rule, and `guest_queue` beside it the order. This is the second design. [The first](#the-first-design) took a slow
answer for a sign of other work, and so opened when its guest was slowest ([P2520](../bugs/P2520-busy-guest-is-given-all-its-backlog.md)).

By its CPU, its rate and its latency, a server that sleeps beside a build cannot be told from one that computes. Every rule that used only those failed on one side or the other.
So the host now opens the limit only on what it has seen: the guest idle with the requests, or computing without them. Under a backlog it lets the server run dry once for each second of CPU, to find out.
That costs no goodput, since a guest that has run dry is given more within milliseconds.

- A server that computes has four requests, or as many as it answers in 250 ms.
- A server that may be waiting gets one more for each answer within twice its latency at four, and twice as many after each 0.5 s of CPU in silence.
- A request is refused at its deadline, and never on a forecast. Each refusal gives one turn to the newest request, and each hang-up four.
- The bound of 128 for each lane stays, for what long polls take in memory and connections. Probes have only the bounds.

The options ran in a fluid model of one guest around the real limit, with ten seeds. Its threads share the processor, and requests come at three times its capacity for 90 s.
A cell has the mean and the most requests in the guest.

| Tried | 79 ms each, after 1 s cold, at a quarter of a core | 300 ms each | 70% trivial, 30% of 100 ms | Refused of 30 a second that sleep 3 s beside a build |
| --- | --- | --- | --- | --- |
| One more for each answer within 1.5 times the latency at four; double after 1 s of silence | 12, 24 | 86, 128 | 119, 128 | none |
| That only on evidence, with running dry | 4, 4 | 4, 4 | 6, 13 | none |

| Also tried | What happened |
| --- | --- |
| Each server judges its guest by itself | Two overloaded lanes took each other for a build, and one reached 128. A look now serves all, and another's requests explain a busy guest. |
| A quick server need not run dry | With 10% quick requests among sleepers it always seemed quick, and 66% were refused. |
| Run dry until the guest is idle | On a full host an idle guest mostly waits for a core, and so looks busy. In a real surge some guests answered once in 10 s, probably for this reason. A guest that uses next to no CPU now ends the test. |
| Take the base latency only while the limit is low | Requests of random cost beside a build had 21 in the guest and not 54, but 8 to 15% of sleepers with random waits were refused. Serving those came first. |
| Wait three mean latencies before doubling | Waits of 0.5 to 9.5 s beside a build had most requests refused for 15 s. It is now the oldest request that must be so old. |

We had guessed that the design could be much smaller. It has no forecast, no rounds and no credit, but the evidence takes as many lines as those did.

What it does not do, by the same model, is in [P3400](../bugs/P3400-waits-that-begin-with-a-build-are-refused.md) and [P3401](../bugs/P3401-heavy-requests-can-flood-a-guest.md):

- Beside a real build, an overloaded server that computes for 0.2 s or more, or for very uneven times, can still be given all 128. So can any whose requests cost 2 s.
- Beside a build, 1 to 4% of sleepers were refused if their waits were exponential, a third of them were quick, or the guest's share of a core swung threefold.
- If a build begins together with a burst of long waits, in a guest with a part of a core, the evidence comes too late for the first of them.

### On real guests

Guests were emulated, and the computer was very busy with compilers. Each figure is from one run. A threaded Python server got:

| Load | Outcome |
| --- | --- |
| 30 a second of 50 ms of CPU, whose clients close after 2 s | It ran 254 and served 246. In a like test the first design ran 405 and served 71. |
| 6 a second of 400 ms of CPU | It ran 47, served 47, and answered at once afterwards. |
| 20 a second that sleep 0.4 s, and 8 that sleep 6 s, beside an endless loop | All were served, within 0.8 and 6.9 s. |
| The first load beside that loop | It ran 134 and served 62. |

The peak load had 52 calls a second, which took 70% of the cores. Shedding by pressure was gone, and a busy guest's share was still cut to a third.

| | No fault: p99, unserved | Surge: unserved of those due after it | Usual again |
| --- | --- | --- | --- |
| `a353ee4d`, in other runs | 0.5 to 30 s, up to 81 | 175 to 508, at 46 a second | not in 45 s |
| Each server judges by itself, and runs dry until its guest is idle | 3.4 s, none | 449 of 1,542 | not in 30 s |
| The design above | 1.0 s, none | 517 of 1,563 | not in 30 s |

**So the queue does not mend a surge.** The most popular machines answered under one call a second in it, and some none for most of a minute. We infer that with a third of a twelfth of a core even
four requests in each lane outlast their clients. Running commands, which no limit counts, take from that share too. The 2,700 calls that a surge leaves also keep coming back, and a host cannot tell them from new ones.
An unanswered SYN is now repeated ever less often, in case such a guest spends its share on those. That has not been measured by itself.

A later build also had that, and the cheaper emulation of guests. Its p99 with no fault was 0.84 s. After a `kill -9` no call went unserved, the lost machines' p90 was 2.0 s, and the fleet was usual again in 6 s.

## The first design

A server could have four requests, and as many more as it got through in the last 250 ms. Requests stopped counting when all of QEMU's threads slept at two looks in a row,
or when the guest used over 250 ms of CPU for each answer. The rest of this page is about that design.

| Tried | What happened |
| --- | --- |
| Exempt requests after 250 ms of CPU with no answer | Threads that take turns all answer at the end, so the limit ran away to 128. Answers now save up credit. |
| Every answer earns that credit | A few answers a second hid a build, and a server that only waited had half its requests refused ([P2202](../bugs/P2202-long-waits-are-refused-beside-a-build.md)). [Short waits still did](../bugs/P2203-short-waits-are-refused-beside-a-build.md). |
| The newest first until none waits | One client that hung up starved a hundred steady ones ([P2201](../bugs/P2201-one-hang-up-starves-steady-clients.md)). |
| Count the answers of the last 250 ms | The same threads answer in batches, and each batch raised the limit by four. The span is now two latencies at least. |
| Twice the best latency, by the clock | After a real outage the first requests took 4 to 14 s, so guests were still flooded. This is the first version below. |
| The same in the guest's CPU time | Better, but the first requests after a thaw cost up to four times the usual. So a guest that is short of a core is also held to 1 s of waiting. |
| A limit from each round's CPU for an answer | A round of batched answers may take no CPU, and the limit ran away. |
| Always in order | In the simulator, with seeds 0 and 1, the fleet was usual again 32 s after an outage, and never. With the newest first after any refusal it was 29 and 30 s. |
| The newest first after any refusal | A backlog that would have drained buried some requests at every try: 49 went unserved in `a_popular_guest_works_off_the_backlog_of_its_failover`. So only a client that gives up turns the order. The figures below are from before this change. |

### One server, at three times its capacity

Emulated guests, development builds and a very busy computer, one run each. Clients give up after 2 s, and enter by either of two hosts. This is the first version.

| | Capacity a second | Goodput | Requests run, and served | The next answer after the load |
| --- | --- | --- | --- | --- |
| Python with threads, before | 27 | 0 | 685, 64 | 15.6 s |
| now | 17 | 16 | 276, 220 | 0.35 s |
| Python with one thread, before | 37 | 0 | 925, 107 | 26.2 s |
| now | 33 | 30 | 413, 370 | 0.35 s |
| Node.js, before | | | | not in 30 s |
| now | 6 | 5 | 94, 73 | 0.76 s |

A hundred long polls and the request that releases them took 2.8 s before and 3.7 s now, on an idle Python server whose capacity was a third lower in the second run.
Beside an endless loop they took 5.2 and 4.6 s.

### The peak load

72 emulated guests on six hosts, at 40 requests a second, which took 54 to 57% of the hosts' cores. Compilers ran beside them at idle priority. One run each, and no answer was wrong.

| | Outage of 30 s: unserved of those due after it | Goodput 5 to 20 s after it | Surge: unserved | Its goodput | Usual again |
| --- | --- | --- | --- | --- | --- |
| Before | 415 of 2,840 | 40 to 50 | 949, with the outage's backlog | 51 to 68 | not in 45 s |
| The first version | 182 of 2,226 | 41 to 55 | 18 | 98 to 108 | 19 s |
| That, with clients that send four at a time | 2 of 1,420 | 67 to 72 | | | |

Later versions ran on a third of that fleet, with two hosts and 12 requests a second. With the latency in CPU time, 4 of 374 were unserved after the outage, and the fleet was not usual in 30 s.
With the cap for a guest that is short of a core too, none of 355 was, and it was usual again in 21 s.

We had guessed that a request costs no more in a crowd. Goodput doubled in the surge, which is more than the waste explains.

## What a limit cannot do

Clients retry for 30 s, and a host cannot tell a retry from a new request. With a load of L, a capacity of C and no work wasted, the backlog of an outage of 30 s lasts
30 (1 - exp(-L / (C - L))) s. That is 18 s in the simulator, where C is 2.1 L, so 15 s needs more capacity, as from putting idle sleeps off. The most popular guests finish last, since
they get no larger share of a core than the others. Giving a guest CPU by its backlog is untried.
