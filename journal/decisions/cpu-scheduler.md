# One scheduler for a host's CPU

[The manual](../../docs/internals/cpu.md) says what it does. This entry says why.

## The problem

A fleet whose cores were 60% busy suffered more from its reaction to a fault than from the fault. After `kill -9` of a host, its machines had a p99 of 5.7 s, and the others six times their usual.
A host that was offered five times the creates that it could make made a few percent of its best. A separate test found both.

Five mechanisms rationed the CPU, and none measured it: the queue of wakes, three queues of places for Linux starts, turns for rescues, a gap of 20 ms between takeovers, and a spacing of the calls that had waited for a dead host.
Probes took other branches than Linux guests did, and creates passed none of them.

## What to measure

A timer's lateness was the obvious measure, since the roll call already takes it. **It does not see full cores.** Linux lets a thread that wakes go ahead of those that have been running.
A small C program slept for 10 ms, 150 times, on three cores beside threads that computed for 15 ms at a time. A cell is the share of its rounds that lost over 0.5 ms, in two runs on Linux 6.18.

| The other threads | Sleep | Sleep, and then yield |
| --- | --- | --- |
| none | 3%, 1% | 3%, 1% |
| six, which want 34% of the cores | 15%, 23% | 24%, 31% |
| six, 60% | 25%, 30% | 47%, 51% |
| six, 84% | 35%, 33% | 67%, 61% |
| three that never rest | **1%, 1%** | 80%, 82% |
| eight that never rest | 47%, 47% | 99%, 95% |

So a host yields, on a thread that serves no request. Builds at idle priority were running on those cores throughout, and do not count, which is right.
On a computer with many cores this share should stay near zero until they are nearly full. That was not measured. The timer still shows how long tasks wait behind the host's own.

| Not built | Why |
| --- | --- |
| The share of CPU time | It falls when a neighbour or a hypervisor takes the cores. |
| `/proc/pressure/cpu` | It is the whole computer's, or a control group's, and knows nothing of a host's affinity. |
| Each guest's `schedstat` | It is a file for each thread of hundreds of guests. |

## What each change gains

These are simulated, with `faults_at_peak`, before guests had an adaptive limit and before moves were paced. A cell has the p99 in seconds for seeds 1 to 3.

| `busy-kill` | The dead host's machines | Other wakes |
| --- | --- | --- |
| Before | 9.2, 15.6, 9.0 | 3.6, 3.9, 3.8 |
| The scheduler, but sleeps never give way | 8.3, 14.9, 12.1 | 5.2, 3.2, 5.7 |
| Sleeps give way for four timeouts; four rescues at once on two cores | 5.6, 6.4, 5.1 | 0.9, 1.5, 1.4 |
| The same; two at once | 6.1, 5.9, 4.9 | 0.7, 1.2, 0.8 |
| The same; one at once | 4.3, 5.0, 5.0 | 0.7, 1.2, 0.8 |
| Sleeps give way for eight timeouts | 4.3, 4.3, 5.0 | 0.7, 0.5, 0.8 |
| **The same, with one average of 2 s for all decisions** | 3.4, 3.4, 4.6 | 0.6, 1.3, 0.6 |

**Nearly all of the gain is from putting sleeps off.** We had expected it from ordering the starts. At the peak, 30 sleeps a second at 65 ms take two of the 3.6 busy cores, and a request soon undoes most of them.
Sixteen timeouts were no better than eight. Thresholds from 0.4 to 0.8 for "no free core" differed by less than the seeds did. The price is that an idle guest runs, and is counted as running, for up to 8 s more.
On real hosts it [saved nothing](peak.md#each-switch), since an idle guest is not free there, but it costs nothing either.

| Before, and with the last row | Unserved | The lost machines | Other wakes |
| --- | --- | --- | --- |
| `busy-zone` | 14, 14, 10, and none | never, and 18.6, 18.4, 15.2 | 10.9, 8.1, 23.7, and 4.0, 2.6, 1.8 |
| `linux-half-full-lost` | 0, 0, 43, and none | 24.8, 24.7, never, and 6.8, 10.1, 14.1 | 4.6, 5.4, 10.5, and 0.7, 0.8, 0.7 |

### What is a true limit

A simulated cold restore costs 0.83 s of CPU, as emulated ones do. After a kill, twelve need 10 s. With no sleeps at all the fleet has about 4.2 cores to spare, so the last cannot answer before 2.4 s, if the machines
are spread perfectly. After a silent zone, 24 need 20 s of under three spare cores, and begin after 2.5 s. That is 9.5 s at best, and the guests then have their backlogs to answer. So 3 s and 10 s need cheaper restores or more cores, and no order of the work.
Other machines' requests share those full cores, so they miss twice their usual p99 too. A lower priority for rescued guests would trade one miss for the other, and was not tried.

## The pace of takeovers

`a_stampede_on_few_survivors_leaves_their_own_wakes_the_cpu_and_still_ends_in_time` allows other wakes twice their p99 of 7.6 ms. The fixed gap had 9.9 ms.

| The share of the threads | Others' p99, ms |
| --- | --- |
| grows by e in a second, and falls by a fifth at a wait of over 2 ms | 27 |
| grows half as fast, and halves | 16.2 |
| does not grow | 14.9 |
| does not grow, and starts from 0.3 of a thread in place of 0.5 | 65 |
| does not grow, and a takeover's deadline counts the start that follows it | 11.5 to 13.1, in seven schedules |
| **the same, but it grows, and halves at nearly any wait;** one probe starts at a time | 11.8 to 13.5, in six |
| starts are not paced, and go one at a time | 20.9 |

A lower share was worse, because the work then bunched before its deadline. The last kept row was run with waits under 0.5 ms ignored. A real timer may be 2 ms late on an idle host, so a real host ignores that much.
With no waits, 600 rescues take 3.8 s where the least share takes 6.5 s.

The spacing of held calls was removed with nothing in its place: they now wait on the taker, which is the one that has the scarce thing.

## Creates

A limit on the creates in flight would depend on the bucket's latency, so they have a pace too. A simulated host on one core makes 1,400 a second at best, and 1,136 when it is offered 7,000.
That rests on an estimate of 30 µs for a refusal.

**A real refusal costs more.** A create that was refused as invalid took about 75 µs, in a development build and in the release `51536816` alike, and a create 700 to 900 µs. At five times the best load there are four refusals
for each create, so by those costs a host can make about 65% of its best. The rest is HTTP, the token and the audit line, which come before any decision.

At first creates queued in their machines' actors. A real host, on one core of a busy computer, then made 940 a second of 1,500, 460 of 4,000, 230 of 5,000 and none of 7,000. The actors ran out, and placement polled for more.
Creates now queue before they have an actor.

## What was not done

- Costs are first guesses that the pace corrects, and the two places for each core are still a count.
- Rescues start in the order in which they were asked for, and not by how many requests wait for each.
- A guest's own work is not scheduled here. The kernel shares the cores among running guests.
